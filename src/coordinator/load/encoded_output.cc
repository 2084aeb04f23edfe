#include "coordinator/load/encoded_output.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/load/copy_output.h"
#include "coordinator/load/line_plan.h"
#include "coordinator/query/session_memory.h"
#include "execution/load/arrow_loader.h"
#include "execution/load/file_encoder.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "commands/copyapi.h"
#include "libpq/libpq.h"
#include "libpq/protocol.h"
}

namespace mpp {
namespace {

// COPY_CALLBACK of PostgreSQL's private enum CopyDest.
constexpr int kCallbackDestination = 2;
constexpr size_t kMaxMessageBytes = 64 << 10;
constexpr size_t kMaxBatchBytes = 1 << 20;

class EncodedOutput;
// Of the innermost COPY; PostgreSQL's callbacks have no argument.
EncodedOutput* current_output;

// Writes to an object, or to the client, the file or the program that PostgreSQL has opened. The
// rows are encoded by the data nodes, or else here.
class EncodedOutput {
 public:
  // `object` may be null.
  EncodedOutput(CopyToStateData& state, const ExportRequest& request, FileEncoding encoding,
                ObjectWriter* object)
      : state_(state),
        object_(object),
        encoding_(std::move(encoding)),
        columns_(describe_output_columns(state, request, encoding_)),
        encoder_(encoding_, get_session_memory_budget()),
        assembler_(encoding_),
        routine_(*static_cast<const CopyToRoutine*>(state.routine)) {
    std::vector<TypeId> type_ids;
    for (const OutputColumn& column : encoding_.columns)
      type_ids.push_back(column.is_list ? TypeId::kOpaque : column.type_id);
    rows_.emplace(type_ids);
  }

  uint64_t run_copy() {
    EncodedOutput* const enclosing_output = std::exchange(current_output, this);
    const absl::Cleanup restore_output = [=] { current_output = enclosing_output; };
    if (columns_) {
      routine_.CopyToOneRow = [](CopyToState, TupleTableSlot* slot) {
        call_cpp([=] { current_output->add_row(slot); });
      };
      routine_.CopyToEnd = [](CopyToState) { call_cpp([] { current_output->finish_file(); }); };
      state_.routine = &routine_;
    } else {
      state_.destination_kind = kCallbackDestination;
      state_.callback = [](void* bytes, int byte_count) {
        call_cpp(
            [=] { current_output->add_line({static_cast<char*>(bytes), size_t(byte_count)}); });
      };
    }
    if (EngineScan* scan = find_whole_query_scan(*state_.query))
      scan->set_receiver(std::make_unique<PartReceiver>(*this));
    const uint64_t row_count = call_postgres([this] { return DoCopyTo(&state_); });
    // The client's end of the data has been sent by now, but a compressed output is a file.
    if (!columns_) finish_file();
    return row_count;
  }

 private:
  class PartReceiver final : public BatchReceiver {
   public:
    explicit PartReceiver(EncodedOutput& output) : output_(output) {}

    bool adapt_plan(QueryPlan& plan) override {
      const CopyToStateData& state = output_.state_;
      if (find_unsupported_output_property(state) != nullptr) return false;
      has_parts_ = add_part_encoding(plan, state, output_.columns_, output_.encoding_);
      if (!has_parts_) return !output_.columns_ && add_line_formatting(plan, state);
      call_postgres([] { ereport(DEBUG1, errmsg("the data nodes encode the rows of COPY")); });
      return true;
    }

    void receive_batch(const Batch& batch) override {
      ExportReport counts{.row_count = batch.row_count};
      if (has_parts_) {
        // The header precedes the parts.
        output_.write_part(output_.encoder_.finish_part());
        const Vector parts = flatten_vector(batch.columns[0]);
        for (const auto part : std::span(parts.get_values<std::string_view>(), batch.row_count))
          output_.write_part(part);
        counts.row_count = count_encoded_rows(batch);
      } else {
        output_.write_part(output_.encoder_.add_batch(batch));
      }
      count_copied_rows(*output_.state_.query, counts);
    }

   private:
    EncodedOutput& output_;
    bool has_parts_ = false;
  };

  void add_line(std::string_view line) {
    write_part(encoder_.add_bytes(line));
    if (!state_.options.binary) write_part(encoder_.add_bytes("\n"));
  }

  void add_row(TupleTableSlot* slot) {
    columns_->append_row(slot, *rows_);
    if (rows_->get_row_count() == kBatchRowCount || rows_->get_byte_count() >= kMaxBatchBytes)
      write_part(encoder_.add_batch(rows_->finish()));
  }

  void finish_file() {
    if (rows_->get_row_count() > 0) write_part(encoder_.add_batch(rows_->finish()));
    write_part(encoder_.finish_part());
    write_bytes(assembler_.finish_file());
  }

  void write_part(std::optional<std::string_view> part) {
    if (part) write_bytes(assembler_.add_part(*part));
  }

  void write_bytes(std::string_view bytes) {
    count_copied_rows(*state_.query, {.byte_count = bytes.size()});
    if (object_ != nullptr) return object_->write_bytes(bytes);
    call_postgres([&] {
      if (state_.file != nullptr) {
        if (fwrite(bytes.data(), 1, bytes.size(), state_.file) == bytes.size()) return;
        ereport(ERROR, errcode_for_file_access(), errmsg("could not write the output of COPY: %m"));
      }
      while (!bytes.empty()) {
        // Clients expect one message for each line.
        const size_t end =
            encoding_.format == FileFormat::kJsonLines ? bytes.find('\n') : kMaxMessageBytes - 1;
        const size_t byte_count = std::min(end, bytes.size() - 1) + 1;
        pq_putmessage(PqMsg_CopyData, bytes.data(), byte_count);
        bytes.remove_prefix(byte_count);
      }
    });
  }

  CopyToStateData& state_;
  ObjectWriter* const object_;
  FileEncoding encoding_;
  std::optional<OutputColumns> columns_;
  FileEncoder encoder_;
  FileAssembler assembler_;
  CopyToRoutine routine_;
  std::optional<BatchBuilder> rows_;
};

}  // namespace

uint64_t export_encoded_rows(const ExportRequest& request, FileEncoding encoding) {
  const CopyStmt& statement = request.statement;
  const std::optional<StoreAccess>& access = request.store_access;
  std::unique_ptr<ObjectStore> store;
  std::unique_ptr<ObjectWriter> object;
  copy_data_dest_cb discard_bytes = nullptr;
  if (access) {
    store = load_arrow_module().open_object_store(*access, check_for_interrupts);
    object = store->create_object(statement.filename);
    // It only keeps PostgreSQL from opening a file; EncodedOutput takes all output.
    discard_bytes = [](void* /*bytes*/, int /*byte_count*/) {};
  }
  CopyToState state = begin_query_copy(request, discard_bytes);
  EncodedOutput output(*state, request, std::move(encoding), object.get());
  const uint64_t row_count = output.run_copy();
  call_postgres([&] { EndCopyTo(state); });
  if (object) object->publish_object();
  return row_count;
}

}  // namespace mpp
