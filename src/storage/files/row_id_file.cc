#include "storage/files/row_id_file.h"

#include "storage/hidden_columns.h"
#include "storage/io/segment_source.h"

namespace mpp {

std::vector<RowId> read_row_ids(const Segment& segment) {
  const Vector column = flatten_vector(segment.read_column(get_hidden_column(kRowIdColumn)));
  return {column.get_values<RowId>(), column.get_values<RowId>() + column.row_count};
}

std::string encode_row_id_file(const std::filesystem::path& segment_path,
                               std::span<const RowId> known_row_ids) {
  const Vector row_ids = known_row_ids.empty()
                             ? make_row_id_vector(read_row_ids(*Segment::open_file(segment_path)))
                             : make_row_id_vector(known_row_ids);
  const Batch rows{.columns = {row_ids}, .row_count = row_ids.row_count};
  return segment_path.filename().string() + encode_segment({&kRowIdColumn, 1}, rows, {});
}

std::vector<RowId> read_row_id_file(const std::filesystem::path& path,
                                    std::string_view segment_file_name) {
  const SegmentSource source(path, {});
  const SharedBytes content = source.read_range({0, source.measure_size()});
  const std::string_view bytes = content.get_view();
  const size_t extension_index = bytes.find(kSegmentFileExtension);
  const std::string_view name =
      extension_index == std::string_view::npos
          ? ""
          : bytes.substr(0, extension_index + kSegmentFileExtension.size());
  // A clone links the file of its source, whose name has the same checksum.
  const bool is_clone = has_checksum_in_file_name(name) &&
                        copy_checksum_to_file_name(kSegmentFileExtension, name) ==
                            copy_checksum_to_file_name(kSegmentFileExtension, segment_file_name);
  if (name != segment_file_name && !is_clone)
    throw_corruption(source.get_name(), "it has the row ids of another segment");
  return read_row_ids(*Segment::from_bytes(bytes.substr(name.size())));
}

}  // namespace mpp
