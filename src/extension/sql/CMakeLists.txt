# The extension script is the concatenation of the numbered files in this directory.
file(GLOB fragments CONFIGURE_DEPENDS *.sql)
set(extension_directory ${CMAKE_BINARY_DIR}/share/extension)
set(script ${extension_directory}/pg_mpp--${PROJECT_VERSION}.sql)
configure_file(pg_mpp.control.in ${extension_directory}/pg_mpp.control @ONLY)
add_custom_command(OUTPUT ${script} DEPENDS ${fragments}
                   COMMAND ${CMAKE_COMMAND} -E cat ${fragments} > ${script})
add_custom_target(extension_script ALL DEPENDS ${script})

install(TARGETS pg_mpp DESTINATION ${PG_PKGLIBDIR})
install(FILES ${script} ${extension_directory}/pg_mpp.control DESTINATION ${PG_SHAREDIR}/extension)
