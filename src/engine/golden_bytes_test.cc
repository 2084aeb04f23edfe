// Compares the encoding of each struct that is sent or stored with golden_bytes.inc. Appended
// fields and alternatives pass. To record them, run the test with MPP_GOLDEN_OUTPUT set to the path
// of that file.

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <xxhash.h>
#include <boost/core/demangle.hpp>
#include <boost/pfr/core_name.hpp>

#include <fstream>
#include <map>
#include <sstream>

#include "common/serialization.h"
#include "engine/control/cluster_layout.h"
#include "engine/plan_codec.h"
#include "engine/protocol.h"
#include "storage/table/record_digest.h"
#include "transaction/failover/coordinator_failover.h"

namespace mpp {
namespace {

using namespace serialization_internal;

// Each line has a struct's name, its field count, its bytes with sample values, and a hash of the
// fields' defaults and names. For an alternative of a variant, the name ends with its index.
constexpr std::string_view kGoldenText =
#include "engine/golden_bytes.inc"
    ;

// A nested struct gets a sample only in its first field, because it has a line of its own.
template <typename T>
void fill_sample(T& value, uint8_t sample) {
  if constexpr (std::is_same_v<T, bool>) {
    value = sample % 2 != 0;
  } else if constexpr (Scalar<T>) {
    value = static_cast<T>(sample);
  } else if constexpr (std::is_same_v<T, std::string>) {
    value.assign(1, static_cast<char>(sample));
  } else if constexpr (kIsInstance<T, std::vector>) {
    typename T::value_type element{};
    fill_sample(element, sample);
    value = {element};
  } else if constexpr (kIsInstance<T, std::optional>) {
    fill_sample(value.emplace(), sample);
  } else if constexpr (kIsInstance<T, std::variant>) {
    value.template emplace<0>();
  } else if constexpr (TupleLike<T>) {
    std::apply([&](auto&... element) { (fill_sample(element, sample), ...); }, value);
  } else if constexpr (!std::is_empty_v<T>) {
    fill_sample(boost::pfr::get<0>(value), sample);
  }
}

class FormatDescription {
 public:
  // Describes only the first `field_counts[name]` fields of the structs that are listed there.
  explicit FormatDescription(std::map<std::string, size_t> field_counts = {})
      : field_counts_(std::move(field_counts)) {
    add_type<std::tuple<ControlMessage, QueryPlan, Record, ClusterLayout, PartnerStatus,
                        VoteRequest, VoteReply, DiskCheckReply>>();
  }

  std::map<std::string, std::string> lines_by_name;

 private:
  template <typename T>
  void add_type(const std::string& name_suffix = "") {
    if constexpr (kIsInstance<T, std::vector> || kIsInstance<T, std::optional>) {
      add_type<typename T::value_type>();
    } else if constexpr (kIsInstance<T, std::variant>) {
      [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
        (add_type<std::variant_alternative_t<kIndexes, T>>(fmt::format("#{}", kIndexes)), ...);
      }(std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (TupleLike<T>) {
      std::apply([&]<typename... Elements>(const Elements&...) { (add_type<Elements>(), ...); },
                 T{});
    } else if constexpr (std::is_aggregate_v<T>) {
      add_struct<T>(absl::StrReplaceAll(boost::core::demangle(typeid(T).name()), {{"mpp::", ""}}) +
                    name_suffix);
    }
  }

  template <typename T>
  void add_struct(const std::string& name) {
    if (!lines_by_name.try_emplace(name).second) return;
    const size_t field_count =
        field_counts_.try_emplace(name, boost::pfr::tuple_size_v<T>).first->second;
    T value{};
    std::string field_names;
    std::string default_bytes;
    boost::pfr::for_each_field(value, [&]<typename Field>(Field& field, auto index) {
      add_type<Field>();
      if (index >= field_count) return;
      field_names += boost::pfr::get_name<decltype(index)::value, T>();
      default_bytes += serialize(field);
      fill_sample(field, index + 1);
    });
    // The names reveal an exchange of two fields of one type.
    default_bytes += field_names;
    lines_by_name[name] =
        fmt::format("{} {} {} {:08x}", name, field_count, absl::BytesToHexString(serialize(value)),
                    XXH32(default_bytes.data(), default_bytes.size(), 0));
  }

  std::map<std::string, size_t> field_counts_;
};

TEST(GoldenBytesTest, RecordedFieldsKeepTheirEncoding) {
  std::map<std::string, size_t> field_counts;
  std::map<std::string, std::string_view> expected_lines;
  for (const std::string_view line : absl::StrSplit(kGoldenText, '\n', absl::SkipEmpty())) {
    std::istringstream words{std::string(line)};
    std::string name;
    words >> name;
    words >> field_counts[name];
    expected_lines[name] = line;
  }
  FormatDescription actual(field_counts);
  for (const auto& [name, line] : expected_lines) EXPECT_EQ(actual.lines_by_name[name], line);
  EXPECT_GT(expected_lines.size(), 150);
  if (const char* path = std::getenv("MPP_GOLDEN_OUTPUT")) {
    std::ofstream file(path);
    file << "R\"(\n";
    const FormatDescription complete;
    for (const auto& [name, line] : complete.lines_by_name) file << line << '\n';
    file << ")\"\n";
  }
}

// An enumerator that is inserted before one of these changes its value.
TEST(GoldenBytesTest, EnumeratorsAndValueKindsKeepTheirNumbers) {
  const std::tuple enumerators(
      TypeId::kOpaque, ExpressionKind::kPostgresCall, Comparison::kGreaterEqual,
      RowLockMode::kExclusive, JoinKind::kMark, AggregateFunction::kConcatenate, FrameUnit::kGroups,
      FrameBoundKind::kFollowing, WindowFunctionKind::kNthValue, FramePart::kRow,
      ExchangeKind::kConsolidate, BroadcastCaching::kRead, RowStatus::kSelfModified);
  EXPECT_EQ(absl::BytesToHexString(serialize(enumerators)), "0f0d0503090802030b05030205");
  const std::array<Value, 5> values = {Value(), int64_t{1}, Int128{2}, 0.5, "a"};
  EXPECT_EQ(absl::BytesToHexString(serialize(values)),
            "00010100000000000000020200000000000000000000000000000003000000000000e03f040100000061");
}

TEST(GoldenBytesTest, EncodedPlanKeepsItsBytes) {
  const QueryPlan plan{.root = {ScanOperator{.storage_id = 7}},
                       .node_count = 2,
                       .shards = {{{0, 1}, 0, 0}, {{1, 4}, 1, 100}}};
  EXPECT_EQ(absl::BytesToHexString(encode_plan(plan)),
            "0200010002020007000032020002020c0200010002000000000401000107"
            "000000000000000000000000000000020000000000000000000000");
}

TEST(GoldenBytesTest, StoredHashesCoverTheBytesOfFormatVersion2) {
  const std::string node_bytes = serialize(std::vector{
      std::tuple(std::string("a"), std::string("b"), uint16_t{1}, std::string(), false)});
  EXPECT_EQ(hash_node_list({{"a", "b", 1}}), XXH3_64bits(node_bytes.data(), node_bytes.size()));
  EXPECT_EQ(RecordDigest().encode_value(), "\2\377" + std::string(24, '\0'));
}

}  // namespace
}  // namespace mpp
