# The extension script is the concatenation of the numbered files in this directory.
file(GLOB fragments CONFIGURE_DEPENDS [0-9]*.sql)
set(extension_directory ${CMAKE_BINARY_DIR}/share/extension)
set(script ${extension_directory}/pg_mpp--${PROJECT_VERSION}.sql)
configure_file(pg_mpp.control.in ${extension_directory}/pg_mpp.control @ONLY)
add_custom_command(OUTPUT ${script} DEPENDS ${fragments}
                   COMMAND ${CMAKE_COMMAND} -E cat ${fragments} > ${script})

# The update script has the files that are new since 0.1.0. A change to one of the older four must be
# repeated in update_from_0.1.0.sql; tests/test_upgrade.py compares the results.
list(FILTER fragments EXCLUDE REGEX "/(00_schema|20_cluster|20_tables|25_backup)\\.sql$")
list(PREPEND fragments ${CMAKE_CURRENT_SOURCE_DIR}/update_from_0.1.0.sql)
set(update_script ${extension_directory}/pg_mpp--0.1.0--${PROJECT_VERSION}.sql)
add_custom_command(OUTPUT ${update_script} DEPENDS ${fragments}
                   COMMAND ${CMAKE_COMMAND} -E cat ${fragments} > ${update_script})
add_custom_target(extension_script ALL DEPENDS ${script} ${update_script})

install(TARGETS pg_mpp DESTINATION ${PG_PKGLIBDIR})
install(FILES ${script} ${update_script} ${extension_directory}/pg_mpp.control
        DESTINATION ${PG_SHAREDIR}/extension)
