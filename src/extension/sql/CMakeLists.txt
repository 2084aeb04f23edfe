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
set(update_scripts ${extension_directory}/pg_mpp--0.1.0--0.2.0.sql
                   ${extension_directory}/pg_mpp--0.2.0--${PROJECT_VERSION}.sql)
list(GET update_scripts 0 first_update)
list(GET update_scripts 1 last_update)
concatenate_files(${first_update} update_from_0.1.0.sql)
concatenate_files(${last_update} update_from_0.2.0.sql 99_privileges.sql)
add_custom_target(extension_script ALL DEPENDS ${script} ${update_scripts})

install(TARGETS pg_mpp DESTINATION ${PG_PKGLIBDIR})
install(FILES ${script} ${update_scripts} ${extension_directory}/pg_mpp.control
        DESTINATION ${PG_SHAREDIR}/extension)
