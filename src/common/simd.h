#pragma once

// Compiles a function, with everything that it calls inlined, once per x86-64 level; the loader
// selects one for the CPU. For loops that the compiler vectorizes; other kernels use Highway.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define MPP_VECTORIZED \
  __attribute__((flatten, target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define MPP_VECTORIZED
#endif
