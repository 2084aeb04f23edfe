#include "coordinator/load/parallel_copy.h"

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/load/write_plan.h"
#include "execution/load/copy_parser.h"
#include "execution/load/node_sources.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xact.h"
#include "commands/progress.h"
#include "pgstat.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// Bounds the chunks whose reports wait for that of an earlier one.
uint64_t get_max_pending_chunk_count() { return 32 + 4 * uint64_t{get_node_count()}; }

const PlanNode& find_leaf(const PlanNode& node) {
  return node.children.empty() ? node : find_leaf(node.children[0]);
}

EolType get_postgres_line_end(LineEnd line_end) {
  if (line_end == LineEnd::kCarriageReturnNewline) return EOL_CRNL;
  return line_end == LineEnd::kCarriageReturn ? EOL_CR : EOL_NL;
}

}  // namespace

ParallelCopy::ParallelCopy(CopyFromState state, QueryPlan plan, CopyInput* input,
                           std::string prefix, FileInput* files, NodeInputs& node_inputs)
    : state_(state), input_(input), node_inputs_(node_inputs) {
  const PlanNode& leaf = find_leaf(plan.root);
  const uint32_t scan_id = leaf.id;
  const auto& scan = std::get<CopyScanOperator>(leaf.operation);
  // PostgreSQL has consumed the input's own header.
  if (scan.format.is_binary) prefix.insert(0, kBinaryHeader);
  if (input != nullptr)
    chunker_.emplace(scan.format, scan.chunk_bytes, get_max_value_bytes(get_memory_limit_bytes()),
                     std::move(prefix));
  if (scan.format.file_format == FileFormat::kParquet) parquet_files_ = files;
  may_pack_ = accepts_row_groups(scan);
  if (!scan.default_columns.empty()) defaults_.emplace(state);
  const CommandId command_id = call_postgres([] { return GetCurrentCommandId(true); });
  load_.emplace(std::move(plan), command_id, GetActiveSnapshot());
  const QueryId query_id = load_->get_query_id();
  const std::vector<Address> nodes = get_node_addresses(load_->get_leaf_nodes());
  reports_ = get_session_streams().open_receiver({query_id, scan_id}, nodes, [] {});
  if (input != nullptr || node_inputs.are_parts) {
    chunks_ =
        get_session_streams().open_sender({query_id, get_chunk_stream_id(scan_id)}, nodes, [] {});
  }
  if (node_inputs.are_parts)
    parts_.emplace(node_inputs.sources, load_->get_leaf_nodes(), std::move(chunks_));
  if (defaults_) {
    defaults_stream_ = get_session_streams().open_sender(
        {query_id, get_defaults_stream_id(scan_id)}, nodes, [] {});
  }
}

std::string ParallelCopy::fetch_deferred_lines() {
  // PostgreSQL reads ahead after a carriage return, but the next lines may be of another input.
  if (std::exchange(has_final_carriage_return_, false) && INPUT_BUF_BYTES(state_) == 1) {
    state_->eol_type = EOL_CRNL;
    return "\n";
  }
  while (!is_postgres_input_closed_) {
    if (!input_parts_.empty()) {
      auto part = std::move(input_parts_.front());
      input_parts_.pop_front();
      if (auto* entry = std::get_if<PostgresLines>(&part)) {
        if (!is_repeated_header(*entry)) return start_postgres_lines(std::move(*entry));
      } else {
        compute_defaults(std::get<NodeRows>(part));
      }
    } else if (accept_next_report()) {
      check_for_interrupts();
    } else if (!reports_) {
      finish_plan();
    } else if (!(parts_ && parts_->send_parts()) && !send_defaults() && !receive_report() &&
               !load_->make_progress() && !send_chunk()) {
      wait_for_messages();
    }
  }
  return {};
}

std::string ParallelCopy::start_postgres_lines(PostgresLines entry) {
  // PostgreSQL also reads ahead after an invalid byte.
  if (state_->raw_buf_len == 0 && INPUT_BUF_BYTES(state_) == 0) {
    current_source_ = entry.source_index;
    state_->cur_lineno = entry.lines.line_index + 1;
    state_->eol_type =
        entry.lines.line_index == 0 ? EOL_UNKNOWN : get_postgres_line_end(entry.line_end);
  }
  // Lines of another input must not continue this one.
  is_postgres_input_closed_ = entry.lines.is_incomplete;
  has_final_carriage_return_ = entry.line_end == LineEnd::kCarriageReturn &&
                               !entry.lines.is_incomplete && entry.lines.bytes.ends_with('\r');
  return std::move(entry.lines.bytes);
}

// PostgreSQL asks for more lines only after it has evaluated the defaults of those that it has.
void ParallelCopy::compute_defaults(const NodeRows& rows) {
  defaults_->append_rows(rows.row_count);
  if (!rows.parser_index) return;
  ChunkDefaults defaults{.sequence = rows.sequence};
  encode_batch(defaults_->take_rows(), defaults.rows);
  const std::vector<NodeIndex>& parsers = load_->get_leaf_nodes();
  pending_defaults_.emplace_back(std::ranges::find(parsers, *rows.parser_index) - parsers.begin(),
                                 serialize(defaults));
}

bool ParallelCopy::send_defaults() {
  const size_t pending_count = pending_defaults_.size();
  for (size_t index = 0; index < pending_count; ++index) {
    auto entry = std::move(pending_defaults_.front());
    pending_defaults_.pop_front();
    if (defaults_stream_->send(entry.first, entry.second, 1) == SendResult::kBlocked) {
      pending_defaults_.push_back(std::move(entry));
    }
  }
  return pending_defaults_.size() < pending_count;
}

bool ParallelCopy::send_chunk() {
  if (!chunks_ || sent_chunk_count_ - positions_[kSessionInputIndex].next_sequence >=
                      get_max_pending_chunk_count()) {
    return false;
  }
  if (!pending_payload_) {
    std::optional<CopyChunk> chunk =
        parquet_files_ != nullptr
            ? parquet_files_->read_parquet_chunk(may_pack_)
            : chunker_->read_chunk(std::bind_front(&CopyInput::read_bytes, input_));
    if (!chunk) {
      std::exchange(chunks_, nullptr)->finish();
      return true;
    }
    chunk->sequence = sent_chunk_count_;
    pending_payload_ = encode_chunk(std::move(*chunk));
  }
  const size_t parser_count = load_->get_leaf_nodes().size();
  for (size_t attempt = 0; attempt < parser_count; ++attempt) {
    // A closed receiver belongs to a node that has failed, and whose error will arrive.
    if (chunks_->send(next_parser_position_++ % parser_count, *pending_payload_, 1) ==
        SendResult::kSent) {
      pending_payload_.reset();
      ++sent_chunk_count_;
      return true;
    }
  }
  return false;
}

bool ParallelCopy::receive_report() {
  std::string payload;
  const ReceiveResult result = reports_->receive(payload);
  if (result == ReceiveResult::kFinished) reports_.reset();
  if (result != ReceiveResult::kPayload) return result == ReceiveResult::kFinished;
  auto report = deserialize<ChunkReport>(payload);
  check_same_export(report);
  if (report.ends_part) parts_->complete_part(report.parser_index);
  reporting_source_ = get_input_index(report);
  positions_[reporting_source_].early_reports.emplace(
      report.sequence, pending_reports_.add_report(std::move(payload)));
  return true;
}

// No report is received while another one can be accepted, so only the last one's input has any.
bool ParallelCopy::accept_next_report() {
  InputPosition& position = positions_[reporting_source_];
  auto& reports = position.early_reports;
  if (reports.empty() || reports.begin()->first != position.next_sequence) return false;
  accept_report(pending_reports_.take_report(std::move(reports.extract(reports.begin()).mapped())),
                position);
  return true;
}

void ParallelCopy::check_same_export(const ChunkReport& report) {
  if (report.export_id == 0) return;
  if (!first_stamp_) first_stamp_.emplace(report.export_id, get_input_index(report));
  if (first_stamp_->first == report.export_id) return;
  throw Error(sqlstate::kObjectNotInPrerequisiteState,
              fmt::format("the files with the indexes {} and {} are from different exports",
                          first_stamp_->second, get_input_index(report)),
              "A node that was drained or removed keeps its file of an earlier export.",
              "Empty the outdated file. To load such files together, run touch on them.");
}

void ParallelCopy::accept_report(ChunkReport report, InputPosition& position) {
  uint32_t queued_row_count = 0;
  const auto queue_rows = [&](uint32_t end) {
    if (!defaults_ || end == queued_row_count) return;
    input_parts_.emplace_back(
        NodeRows{end - std::exchange(queued_row_count, end),
                 end == report.row_count ? std::optional(report.parser_index) : std::nullopt,
                 get_chunk_key(report)});
  };
  for (DeferredLines& lines : report.deferred_lines) {
    queue_rows(lines.preceding_row_count);
    lines.line_index += position.line_count;
    input_parts_.emplace_back(
        PostgresLines{get_input_index(report), report.line_end, std::move(lines)});
  }
  queue_rows(report.row_count);
  if (!report.is_continued) ++position.next_sequence;
  position.line_count += report.line_count;
  reported_byte_count_ += report.byte_count;
  reported_row_count_ += report.row_count - report.excluded_row_count;
  excluded_row_count_ += report.excluded_row_count;
  pgstat_progress_update_param(PROGRESS_COPY_TUPLES_EXCLUDED,
                               static_cast<int64>(excluded_row_count_));
  if (input_ == nullptr || parquet_files_ != nullptr) {
    pgstat_progress_update_param(PROGRESS_COPY_BYTES_PROCESSED,
                                 static_cast<int64>(reported_byte_count_));
  }
  pgstat_progress_update_param(PROGRESS_COPY_TUPLES_PROCESSED,
                               static_cast<int64>(reported_row_count_));
}

// Returns whether `entry` is the header of a further input. PostgreSQL treats only the first line
// that it receives as a header.
bool ParallelCopy::is_repeated_header(const PostgresLines& entry) {
  if (entry.lines.line_index > 0 || state_->opts.header_line == COPY_HEADER_FALSE) return false;
  const std::string& bytes = entry.lines.bytes;
  const std::string header = bytes.substr(0, bytes.find_last_not_of("\r\n") + 1);
  if (!header_) {
    header_ = header;
    return false;
  }
  if ((state_->opts.header_line == COPY_HEADER_MATCH || node_inputs_.needs_equal_headers) &&
      header != *header_) {
    throw_error(sqlstate::kBadCopyFileFormat,
                "the header line of the {} differs from that of another input",
                node_inputs_.describe_source(entry.source_index));
  }
  return true;
}

void ParallelCopy::finish_plan() {
  const uint64_t row_count = load_->finish();
  if (row_count != reported_row_count_ ||
      positions_[kSessionInputIndex].next_sequence != sent_chunk_count_ ||
      (parts_ && !parts_->is_complete())) {
    throw_error(sqlstate::kInternalError, "the data nodes wrote {} rows, but reported {}",
                row_count, reported_row_count_);
  }
  defaults_stream_.reset();
  load_.reset();
  final_row_count_ = row_count;
  is_postgres_input_closed_ = true;
}

}  // namespace mpp
