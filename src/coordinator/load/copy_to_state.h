#pragma once

// The leading fields of two private structs of PostgreSQL's copyto.c.

#include "postgres/server.h"

extern "C" {
#include "commands/copy.h"
#include "executor/execdesc.h"
}

struct CopyToStateData {
  const void* routine;
  int destination_kind;
  // Null if the rows go to the client or to a callback.
  FILE* file;
  StringInfo line_buffer;
  int file_encoding;
  bool needs_transcoding;
  bool is_encoding_client_only;
  Relation relation;
  QueryDesc* query;
  List* column_numbers;
  char* file_name;
  bool is_program;
  copy_data_dest_cb callback;
  CopyFormatOptions options;
};

namespace mpp {

// DR_copy.
struct CopyToReceiver {
  DestReceiver base;
  CopyToState state;
  uint64 row_count;
};

}  // namespace mpp
