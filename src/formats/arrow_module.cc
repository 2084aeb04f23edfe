#include "formats/arrow_module.h"

#include "formats/compression.h"
#include "formats/parquet_reader.h"
#include "formats/parquet_writer.h"
#include "formats/s3_store.h"

const mpp::ArrowModule* mpp_get_arrow_module() {
  static constexpr mpp::ArrowModule kModule{mpp::decompress_stream,     mpp::open_parquet_file,
                                            mpp::open_packed_row_group, mpp::compress_bytes,
                                            mpp::encode_row_group,      mpp::make_parquet_assembler,
                                            mpp::open_object_store,     mpp::list_partition_values};
  return &kModule;
}
