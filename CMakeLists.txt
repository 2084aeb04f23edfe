cmake_minimum_required(VERSION 3.28)
project(pg_mpp VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
# A copy of the programs must prefer the libraries that are copied with it.
set(CMAKE_INSTALL_RPATH "$ORIGIN/../lib")
set(CMAKE_INSTALL_RPATH_USE_LINK_PATH ON)
# A separate build RPATH is padded with an empty entry, which means the working directory.
set(CMAKE_BUILD_WITH_INSTALL_RPATH ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O3 -g1 -DNDEBUG")

option(BUILD_TESTING "Build the unit tests" ON)
set(MPP_SANITIZE "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

# Floating-point contraction would make float8 results differ from PostgreSQL's.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)
if(MPP_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
  add_compile_options(-fsanitize=${MPP_SANITIZE} -fno-sanitize-recover=all)
  # With these checks, GCC rejects Abseil's constant comparisons of function addresses with null.
  add_compile_options(-fno-sanitize=null,nonnull-attribute,returns-nonnull-attribute)
  add_compile_options(-include ${CMAKE_SOURCE_DIR}/tools/unsanitized_abseil.h)
  # Asio uses fences, which GCC warns that ThreadSanitizer ignores.
  add_compile_options(-Wno-tsan)
  add_link_options(-fsanitize=${MPP_SANITIZE})
endif()

find_package(absl REQUIRED)
find_package(FastFloat REQUIRED)
find_package(fmt REQUIRED)
find_package(hwy REQUIRED)
find_package(ICU REQUIRED COMPONENTS uc)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Parquet REQUIRED)
find_package(re2 REQUIRED)
find_package(roaring REQUIRED)
find_package(Threads REQUIRED)
# re2 caches a check that adds -pthread from the second configuration on, which rebuilds every file.
set_property(TARGET Threads::Threads PROPERTY INTERFACE_COMPILE_OPTIONS "")
find_package(PkgConfig REQUIRED)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(LIBPQ REQUIRED IMPORTED_TARGET libpq)
pkg_check_modules(THRIFT REQUIRED IMPORTED_TARGET thrift)
find_path(ASIO_INCLUDE_DIRECTORY asio.hpp REQUIRED)
find_path(BOOST_INCLUDE_DIRECTORY boost/pfr.hpp REQUIRED)

find_program(PG_CONFIG pg_config REQUIRED)
foreach(name bindir includedir-server pkglibdir sharedir)
  string(MAKE_C_IDENTIFIER "PG_${name}" variable)
  string(TOUPPER ${variable} variable)
  execute_process(COMMAND ${PG_CONFIG} --${name} OUTPUT_VARIABLE ${variable}
                  OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
endforeach()

if(BUILD_TESTING)
  enable_testing()
  add_custom_target(unit_tests)
  find_package(GTest REQUIRED)
  include(GoogleTest)
endif()

# Defines mpp_NAME from src/NAME, and NAME_test from its *_test.cc files.
function(add_layer name type)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cc)
  set(test_sources ${sources})
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  file(CONFIGURE OUTPUT empty.cc CONTENT "")
  add_library(mpp_${name} ${type} ${sources} ${CMAKE_BINARY_DIR}/empty.cc)
  target_link_libraries(mpp_${name} PUBLIC ${ARGN})
  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock)
    # Only a server defines PostgreSQL's symbols, so the tests of its layers use only their headers.
    target_link_libraries(${name}_test PRIVATE $<IF:$<STREQUAL:${type},OBJECT>,mpp_engine,mpp_${name}>)
    add_dependencies(unit_tests ${name}_test)
    set(discovery DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
    # After each exception, the address sanitizer scans its whole fake stack. That took over 90% of
    # the time of a test that throws for most of its inputs.
    set(throwing_tests *.RandomInputGivesAnError*)
    gtest_discover_tests(${name}_test ${discovery} TEST_FILTER -${throwing_tests})
    gtest_discover_tests(${name}_test ${discovery} TEST_FILTER ${throwing_tests}
                         PROPERTIES ENVIRONMENT ASAN_OPTIONS=detect_stack_use_after_return=0)
  endif()
endfunction()

# Layers without PostgreSQL headers.
add_layer(common STATIC fmt::fmt hwy::hwy hwy::hwy_contrib PkgConfig::XXHASH Threads::Threads FastFloat::fast_float
          absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector absl::strings
          absl::cleanup absl::function_ref absl::any_invocable absl::time)
target_include_directories(mpp_common PUBLIC src)
target_include_directories(mpp_common SYSTEM PUBLIC ${ASIO_INCLUDE_DIRECTORY}
                           ${BOOST_INCLUDE_DIRECTORY})
add_layer(network STATIC mpp_common OpenSSL::SSL)
add_layer(transaction STATIC mpp_common)
add_layer(storage STATIC mpp_transaction roaring::roaring OpenSSL::Crypto)
add_layer(execution STATIC mpp_storage mpp_network re2::re2 ICU::uc ${CMAKE_DL_LIBS})
add_layer(planner STATIC mpp_execution)
add_layer(engine STATIC mpp_planner)

# Layers that run inside the server.
add_library(postgres_headers INTERFACE)
target_include_directories(postgres_headers SYSTEM INTERFACE ${PG_INCLUDEDIR_SERVER})
target_compile_options(postgres_headers INTERFACE -fno-strict-aliasing -fwrapv)
set(server_layers postgres datanode coordinator extension)
foreach(name IN LISTS server_layers)
  add_layer(${name} OBJECT mpp_engine postgres_headers)
endforeach()
target_link_libraries(mpp_coordinator PUBLIC PkgConfig::LIBPQ)
list(TRANSFORM server_layers PREPEND mpp_)
add_library(pg_mpp MODULE)
# Each loaded library adds five mappings, which the postmaster copies for every new session.
target_link_options(pg_mpp PRIVATE LINKER:--as-needed)
target_link_libraries(pg_mpp PRIVATE ${server_layers})
set_target_properties(pg_mpp PROPERTIES PREFIX "")

# A session loads this module, and Arrow's libraries with it, at its first Parquet or compressed file.
add_layer(formats MODULE Parquet::parquet_shared PkgConfig::THRIFT ICU::uc nlohmann_json::nlohmann_json
          fmt::fmt absl::leak_check absl::strings absl::time)
target_include_directories(mpp_formats PRIVATE src)
target_link_options(mpp_formats PRIVATE LINKER:--as-needed)
set_target_properties(mpp_formats PROPERTIES PREFIX "" OUTPUT_NAME pg_mpp_arrow)
add_dependencies(pg_mpp mpp_formats)

add_subdirectory(src/extension/sql)
add_subdirectory(tools)
add_subdirectory(bench)
