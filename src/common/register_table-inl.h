// A lookup table in vector registers. Highway includes this file once per target.
#if defined(MPP_REGISTER_TABLE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MPP_REGISTER_TABLE_INL_H
#undef MPP_REGISTER_TABLE_INL_H
#else
#define MPP_REGISTER_TABLE_INL_H
#endif

#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace mpp::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Holds `kVectorCount` vectors, a power of two. A lookup is a tree of permutations and blends.
template <typename Tag, size_t kVectorCount>
class RegisterTable {
 public:
  using Element = hn::TFromD<Tag>;
  static constexpr size_t kElementCount = kVectorCount * hn::MaxLanes(Tag());

  HWY_INLINE explicit RegisterTable(const Element* elements) {
    for (size_t index = 0; index < kVectorCount; ++index) {
      vectors_[index] = hn::LoadU(Tag(), elements + index * hn::MaxLanes(Tag()));
    }
  }

  // Precondition: each index is below kElementCount.
  HWY_INLINE hn::Vec<Tag> look_up(hn::Vec<Tag> indexes) const {
    return look_up_in_part<0, kVectorCount>(indexes);
  }

 private:
  template <size_t kFirst, size_t kCount>
  HWY_INLINE hn::Vec<Tag> look_up_in_part(hn::Vec<Tag> indexes) const {
    constexpr Tag kTag;
    constexpr size_t kPartSize = kCount * hn::MaxLanes(kTag);
    if constexpr (kCount > 2) {
      return hn::IfThenElse(hn::TestBit(indexes, hn::Set(kTag, kPartSize / 2)),
                            look_up_in_part<kFirst + kCount / 2, kCount / 2>(indexes),
                            look_up_in_part<kFirst, kCount / 2>(indexes));
    } else {
      if (kCount < kVectorCount) indexes = hn::And(indexes, hn::Set(kTag, kPartSize - 1));
      if constexpr (kCount == 1) {
        return hn::TableLookupLanes(vectors_[kFirst], hn::IndicesFromVec(kTag, indexes));
      } else {
        return hn::TwoTablesLookupLanes(kTag, vectors_[kFirst], vectors_[kFirst + 1],
                                        hn::IndicesFromVec(kTag, indexes));
      }
    }
  }

  hn::Vec<Tag> vectors_[kVectorCount];
};

// Calls `function` with the smallest table that holds the first `element_count` of `elements`.
// Precondition: `elements` has `kMaxVectorCount` vectors, which hold at least `element_count`.
template <size_t kMaxVectorCount, typename Tag, typename Function>
HWY_INLINE void visit_register_table(Tag tag, const hn::TFromD<Tag>* elements, size_t element_count,
                                     const Function& function) {
  if constexpr (kMaxVectorCount > 1) {
    if (element_count <= kMaxVectorCount / 2 * hn::MaxLanes(tag)) {
      return visit_register_table<kMaxVectorCount / 2>(tag, elements, element_count, function);
    }
  }
  function(RegisterTable<Tag, kMaxVectorCount>(elements));
}

}  // namespace mpp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
