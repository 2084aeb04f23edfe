find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

# These programs are linked into the bin directory, and copied into a relocatable runtime.
set(server_programs initdb pg_basebackup pg_controldata pg_ctl pg_dump pg_dumpall pg_isready
                    pg_resetwal pg_restore pg_rewind pg_waldump pgbench postgres psql)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
foreach(program IN LISTS server_programs)
  file(CREATE_LINK ${PG_BINDIR}/${program} ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/${program} SYMBOLIC)
endforeach()
list(JOIN server_programs " " server_programs)

file(GLOB sources CONFIGURE_DEPENDS mppctl/*.cc)
add_executable(mppctl ${sources})
target_include_directories(mppctl PRIVATE . ../src)
target_compile_options(mppctl PRIVATE -O1)
target_compile_definitions(mppctl PRIVATE MPP_VERSION="${PROJECT_VERSION}"
                                          MPP_SERVER_PROGRAMS="${server_programs}")
target_link_libraries(mppctl PRIVATE absl::cleanup absl::strings CLI11::CLI11 fmt::fmt mpp_engine
                      nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::LIBPQ
                      Threads::Threads tomlplusplus::tomlplusplus)
add_dependencies(mppctl mpp_formats)
if(MPP_SANITIZE MATCHES address)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libasan.so
                  OUTPUT_VARIABLE sanitizer_runtime OUTPUT_STRIP_TRAILING_WHITESPACE)
  target_sources(mppctl PRIVATE sanitized_servers.cc)
  target_sources(pg_mpp PRIVATE unsanitized_programs.cc)
  set_source_files_properties(sanitized_servers.cc PROPERTIES
                              COMPILE_DEFINITIONS MPP_SANITIZER_RUNTIME="${sanitizer_runtime}")
endif()
install(TARGETS mppctl DESTINATION ${PG_BINDIR})
