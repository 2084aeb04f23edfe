function(concatenate_files output)
  add_custom_command(OUTPUT ${output} DEPENDS ${ARGN} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
                     COMMAND ${CMAKE_COMMAND} -E cat ${ARGN} > ${output})
endfunction()

# The extension script is the concatenation of the numbered files in this directory.
file(GLOB fragments CONFIGURE_DEPENDS [0-9]*.sql)
set(extension_directory ${CMAKE_BINARY_DIR}/share/extension)
set(script ${extension_directory}/pg_mpp--${PROJECT_VERSION}.sql)
configure_file(pg_mpp.control.in ${extension_directory}/pg_mpp.control @ONLY)
concatenate_files(${script} ${fragments})

# PostgreSQL chains the update scripts.
macro(add_update_script from to)
  set(update_script ${extension_directory}/pg_mpp--${from}--${to}.sql)
  concatenate_files(${update_script} ${ARGN})
  list(APPEND update_scripts ${update_script})
endmacro()
add_update_script(0.1.0 0.2.0 update_from_0.1.0.sql)
add_update_script(0.2.0 0.2.1 update_from_0.2.0.sql 99_privileges.sql)
# The files numbered 40 to 89 create only objects of 0.3.0, 90 to 95 of 0.3.1, and 96 to 98 of 0.4.0.
file(GLOB fragments_of_0_3_0 CONFIGURE_DEPENDS [4-8][0-9]_*.sql)
file(GLOB fragments_of_0_3_1 CONFIGURE_DEPENDS 9[0-5]_*.sql)
file(GLOB fragments_of_0_4_0 CONFIGURE_DEPENDS 9[6-8]_*.sql)
# These files repeat each change to the files numbered up to 95. After an update from an earlier
# release they find the changed objects, so they must be idempotent.
file(GLOB changes_since_0_3_1 CONFIGURE_DEPENDS update_from_0.3.1/*.sql)
set(update_from_0_3_1 ${changes_since_0_3_1} ${fragments_of_0_4_0} 99_privileges.sql)
# The privileges also come first, because a replaced function no longer shows its initial ones.
set(update_from_0_3_0 99_privileges.sql update_from_0.3.0.sql ${fragments_of_0_3_1} ${update_from_0_3_1})
add_update_script(0.2.1 ${PROJECT_VERSION} update_from_0.2.1.sql ${fragments_of_0_3_0} ${update_from_0_3_0})
add_update_script(0.3.0 ${PROJECT_VERSION} ${update_from_0_3_0})
add_update_script(0.3.1 ${PROJECT_VERSION} ${update_from_0_3_1})
add_custom_target(extension_script ALL DEPENDS ${script} ${update_scripts})

install(TARGETS pg_mpp mpp_formats DESTINATION ${PG_PKGLIBDIR})
install(FILES ${script} ${update_scripts} ${extension_directory}/pg_mpp.control
        DESTINATION ${PG_SHAREDIR}/extension)
