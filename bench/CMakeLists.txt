find_package(CLI11 REQUIRED)

# Data nodes run it for COPY FROM PROGRAM, so it must not depend on the libraries of the checkout.
add_executable(jarrow_generate jarrow/generate.cc)
target_link_libraries(jarrow_generate PRIVATE CLI11::CLI11)
target_link_options(jarrow_generate PRIVATE -static-libstdc++ -static-libgcc)
