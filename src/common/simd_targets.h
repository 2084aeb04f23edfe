#pragma once

// Include this before Highway in a file whose kernels keep vectors in class members, which targets
// with sizeless vectors do not allow. The other excluded targets would only repeat the code of a
// retained one.
#ifndef HWY_DISABLED_TARGETS
#define HWY_DISABLED_TARGETS \
  (HWY_ALL_SVE | HWY_RVV | HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_SPR | HWY_AVX3_ZEN4 | HWY_AVX10_2)
#endif

// Returns the result of the CPU's version of the kernel `name`.
#define MPP_DISPATCH(name, ...)     \
  HWY_EXPORT_T(name##_table, name); \
  return HWY_DYNAMIC_DISPATCH_T(name##_table)(__VA_ARGS__)
