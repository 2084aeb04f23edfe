#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "coordinator/load/copy_defaults.h"
#include "coordinator/load/copy_input.h"
#include "coordinator/load/distributed_load.h"
#include "coordinator/load/file_input.h"
#include "coordinator/load/part_queue.h"
#include "coordinator/load/pending_reports.h"
#include "coordinator/load/source_nodes.h"
#include "execution/load/node_sources.h"

namespace mpp {

// Runs a plan from plan_copy(), and yields the lines that the nodes defer to PostgreSQL, in the
// order of each input. Methods throw Error or PostgresError.
class ParallelCopy {
 public:
  // `input` is null if the nodes read `node_inputs`. `prefix` has the bytes already read from it.
  // Parquet is read from `files` instead.
  ParallelCopy(CopyFromState state, QueryPlan plan, CopyInput* input, std::string prefix,
               FileInput* files, NodeInputs& node_inputs);

  // Returns the next lines for PostgreSQL, and sets PostgreSQL's line number to that of the first.
  // Returns an empty string after the last, when the nodes have written all other lines.
  std::string fetch_deferred_lines();
  // The rows that the nodes wrote; nullopt until the plan has finished.
  [[nodiscard]] std::optional<uint64_t> get_row_count() const { return final_row_count_; }
  [[nodiscard]] uint64_t get_byte_count() const { return reported_byte_count_; }
  // The index of the source whose lines PostgreSQL is parsing, or kSessionInputIndex.
  [[nodiscard]] uint32_t get_current_source() const { return current_source_; }

 private:
  struct InputPosition {
    uint64_t next_sequence = 0;
    uint64_t line_count = 0;
    // Reports that overtook an earlier one, by sequence and then in order of arrival.
    std::multimap<uint64_t, PendingReports::Entry> early_reports;
  };
  struct PostgresLines {
    uint32_t source_index;
    LineEnd line_end;
    // Its line_index is within the whole input.
    DeferredLines lines;
  };
  // Consecutive rows of a chunk that need default values.
  struct NodeRows {
    uint32_t row_count;
    // Set for the chunk's last rows.
    std::optional<NodeIndex> parser_index;
    uint64_t sequence;
  };

  std::string start_postgres_lines(PostgresLines entry);
  void compute_defaults(const NodeRows& rows);
  bool send_defaults();
  bool send_chunk();
  bool receive_report();
  bool accept_next_report();
  void check_same_export(const ChunkReport& report);
  void accept_report(ChunkReport report, InputPosition& position);
  [[nodiscard]] bool is_repeated_header(const PostgresLines& entry);
  void finish_plan();

  CopyFromState state_;
  CopyInput* input_;
  const NodeInputs& node_inputs_;
  // Null unless the session reads Parquet.
  FileInput* parquet_files_ = nullptr;
  bool may_pack_ = false;
  std::optional<CopyChunker> chunker_;
  std::optional<DistributedLoad> load_;
  // Each is reset at its end.
  std::unique_ptr<StreamSender> chunks_;
  std::unique_ptr<StreamReceiver> reports_;
  std::optional<PartQueue> parts_;
  // Read, but not yet accepted by a stream.
  std::optional<std::string> pending_payload_;
  uint64_t sent_chunk_count_ = 0;
  size_t next_parser_position_ = 0;

  std::map<uint32_t, InputPosition> positions_;
  PendingReports pending_reports_;
  // The input of the last received report.
  uint32_t reporting_source_ = kSessionInputIndex;
  // In input order, which is therefore also the order of the sequence values.
  std::deque<std::variant<PostgresLines, NodeRows>> input_parts_;
  std::optional<CopyDefaults> defaults_;
  std::unique_ptr<StreamSender> defaults_stream_;
  // Serialized ChunkDefaults that no stream has accepted yet, with the positions of their
  // receivers.
  std::deque<std::pair<size_t, std::string>> pending_defaults_;
  std::optional<std::string> header_;
  // The export id and the source index of the first report that has such an id.
  std::optional<std::pair<uint64_t, uint32_t>> first_stamp_;
  uint32_t current_source_ = kSessionInputIndex;
  bool is_postgres_input_closed_ = false;
  // The last lines that PostgreSQL has received end with a bare carriage return.
  bool has_final_carriage_return_ = false;
  uint64_t reported_byte_count_ = 0;
  uint64_t reported_row_count_ = 0;
  uint64_t excluded_row_count_ = 0;
  std::optional<uint64_t> final_row_count_;
};

}  // namespace mpp
