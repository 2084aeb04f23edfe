#include "storage/table/stamp_codec.h"

namespace mpp {

std::string encode_positions(const PositionSet& positions) {
  return positions.isEmpty() ? std::string() : encode_set(positions);
}

EncodedStamps encode_stamps(const StampedPositions& stamps) {
  EncodedStamps encoded;
  for (const auto& [gxid, positions] : stamps) encoded.emplace_back(gxid, encode_set(positions));
  return encoded;
}

PositionSet decode_positions(std::string_view bytes, uint32_t row_count) {
  if (bytes.empty()) return {};
  auto positions = decode_set<PositionSet>(bytes);
  if (positions.maximum() >= row_count) {
    throw_error(sqlstate::kDataCorrupted, "a record names position {} of a segment with {} rows",
                positions.maximum(), row_count);
  }
  return positions;
}

StampedPositions decode_stamps(const EncodedStamps& encoded, uint32_t row_count) {
  StampedPositions stamps;
  for (const auto& [gxid, bytes] : encoded)
    stamps.emplace(gxid, decode_positions(bytes, row_count));
  return stamps;
}

}  // namespace mpp
