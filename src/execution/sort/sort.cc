#include "execution/operator.h"
#include "execution/pipeline/columns.h"
#include "execution/sort/external_sorter.h"

namespace mpp {
namespace {

class SortReader final : public SourceReader {
 public:
  SortReader(ExternalSorter& sorter, std::span<const ColumnId> output_columns)
      : sorter_(sorter), selector_(sorter.get_columns(), output_columns) {}

  ReadResult read(Batch& batch) override {
    Batch sorted;
    if (!sorter_.read_batch(sorted)) return ReadResult::kFinished;
    batch = sorted.row_count > 0 ? selector_.take_columns(sorted) : Batch();
    return ReadResult::kBatch;
  }

 private:
  ExternalSorter& sorter_;
  const ColumnSelector selector_;
};

class Sort final : public BlockingOperator {
 public:
  Sort(const OperatorContext& context, const SortOperator& sort)
      : output_columns_(context.node.output_columns),
        sorter_(context, sort.keys, output_columns_, sort.row_limit) {}

  std::unique_ptr<SinkWriter> create_writer() override { return sorter_.create_writer(); }
  [[nodiscard]] size_t get_max_reader_count() const override { return 1; }
  std::unique_ptr<SourceReader> create_reader() override {
    return std::make_unique<SortReader>(sorter_, output_columns_);
  }

 private:
  const std::span<const ColumnId> output_columns_;
  ExternalSorter sorter_;
};

}  // namespace

std::unique_ptr<BlockingOperator> make_sort(const OperatorContext& context) {
  return std::make_unique<Sort>(context, std::get<SortOperator>(context.node.operation));
}

}  // namespace mpp
