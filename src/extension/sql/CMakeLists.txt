# The extension script is the concatenation of the numbered files in this directory.
file(GLOB fragments CONFIGURE_DEPENDS [0-9]*.sql)
set(extension_directory ${CMAKE_BINARY_DIR}/share/extension)
set(script ${extension_directory}/pg_mpp--${PROJECT_VERSION}.sql)
configure_file(pg_mpp.control.in ${extension_directory}/pg_mpp.control @ONLY)
add_custom_command(OUTPUT ${script} DEPENDS ${fragments}
                   COMMAND ${CMAKE_COMMAND} -E cat ${fragments} > ${script})

# PostgreSQL chains the update scripts.
set(update_scripts ${extension_directory}/pg_mpp--0.1.0--0.2.0.sql
                   ${extension_directory}/pg_mpp--0.2.0--${PROJECT_VERSION}.sql)
set(update_sources update_from_0.1.0.sql update_from_0.2.0.sql)
foreach(source target IN ZIP_LISTS update_sources update_scripts)
  add_custom_command(OUTPUT ${target} DEPENDS ${source}
                     COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/${source} ${target})
endforeach()
add_custom_target(extension_script ALL DEPENDS ${script} ${update_scripts})

install(TARGETS pg_mpp DESTINATION ${PG_PKGLIBDIR})
install(FILES ${script} ${update_scripts} ${extension_directory}/pg_mpp.control
        DESTINATION ${PG_SHAREDIR}/extension)
