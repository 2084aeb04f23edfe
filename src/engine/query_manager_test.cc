// Runs distributed plans on many query managers in one process, connected by an in-memory network
// on which every stream has a window of one byte.

#include "engine/query_manager.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <condition_variable>
#include <deque>
#include <set>

#include "engine/plan_codec.h"
#include "engine/protocol.h"
#include "execution/runtime/test_plans.h"

namespace mpp {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint64_t kSessionId = 1;
constexpr StreamOptions kSmallestWindow{.budget_bytes = 0, .initial_window_bytes = 1};
constexpr std::chrono::seconds kTimeout{60};

// Storages, each with the integer columns (key, value).
enum : StorageId {
  kUniform,  // Keys 0 to 99 on every node.
  kSkewed,   // Only on every third node; all but 10 rows have key 7.
  kSparse,   // Only on node 1: the keys 7 and 8.
  kLarge,    // Far more rows than the buffers hold, on every node.
  kEmpty,
};
constexpr uint32_t kSkewedRowCount = 20'000;

class UnusedPostgresEvaluator final : public PostgresEvaluator {
 public:
  Vector evaluate(const Expression&, const Batch&, const EvaluationContext&) override {
    throw std::logic_error("the plans have no PostgreSQL calls");
  }
};

class QueryManagerTest : public testing::Test {
 protected:
  class InMemoryMesh final : public Mesh {
   public:
    InMemoryMesh(QueryManagerTest& test, Address address) : test_(test), address_(address) {}
    void start() override {}
    [[nodiscard]] bool is_connected(NodeIndex) const override { return true; }
    void send(Message message) override {
      message.source = address_;
      const std::lock_guard lock(test_.mutex_);
      test_.messages_.push_back(std::move(message));
      test_.message_added_.notify_one();
    }

   private:
    QueryManagerTest& test_;
    Address address_;
  };

  struct Query {
    QueryId id;
    std::unique_ptr<RootExecution> execution;
    std::vector<Batch> batches;
  };

  void start_cluster(size_t node_count, size_t thread_count = 1,
                     size_t memory_limit_bytes = size_t{1} << 30) {
    MeshOptions mesh_options;
    for (size_t index = 0; index < node_count; ++index) {
      mesh_options.data_nodes.push_back({fmt::format("data{}", index)});
      all_nodes_.push_back(index);
    }
    const auto get_index = [](int64_t index) { return index; };
    const auto make_storage = [&](uint32_t row_count, auto get_key) {
      return make_table({{make_integer_batch(row_count, get_key, get_index)}});
    };
    const auto uniform = make_storage(100, get_index);
    const auto skewed =
        make_storage(kSkewedRowCount, [](int64_t index) { return index < 10 ? 50 + index : 7; });
    const auto sparse = make_storage(2, [](int64_t index) { return 7 + index; });
    const auto large = make_storage(100'000, get_index);
    const VisibleSegment repeated = large->list_segments().front();
    for (int count = 1; count < 100'000; ++count) append_segment(*large, repeated);
    const auto empty = make_table({});
    for (const NodeIndex index : all_nodes_) {
      const TableSnapshots tables = {{{kUniform}, uniform},
                                     {{kSkewed}, index % 3 == 0 ? skewed : empty},
                                     {{kSparse}, index == 1 ? sparse : empty},
                                     {{kLarge}, large},
                                     {{kEmpty}, empty}};
      mesh_options.node_index = index;
      managers_.push_back(QueryManager::create(
          mesh_options, meshes_.emplace_back(*this, Address{index}),
          {thread_count, memory_limit_bytes, testing::TempDir(), kSmallestWindow},
          postgres_evaluator_,
          [tables](const TransactionContext&, const std::vector<TableRead>&, const auto& done) {
            done(tables, std::nullopt);
          }));
    }
  }

  Query start_query(PlanNode distributed_root, std::vector<ExternalSource> sources = {}) {
    return start_plan(make_gather(std::move(distributed_root)), std::move(sources));
  }
  Query start_plan(PlanNode root, std::vector<ExternalSource> sources = {}) {
    const std::shared_ptr<QueryPlan> plan = builder_.finish(std::move(root));
    plan->shards = assign_shards_to_leaders(make_initial_shard_map(all_nodes_.size(), 4));
    const QueryId id{kSessionId, ++last_sequence_};
    for (const NodeIndex index : all_nodes_) {
      session_mesh_.send(encode_control_message(
          {index}, {.body = StartQuery{.query_id = id, .plan = encode_plan(*plan)}}));
    }
    return {id, RootExecution::create(plan, {.query_id = id,
                                             .streams = session_streams_.get(),
                                             .memory_budget = &session_budget_,
                                             .external_sources = std::move(sources)})};
  }

  // Waits for one message and delivers it, or holds it while its destination is paused.
  void deliver_message(std::chrono::milliseconds timeout = kTimeout) {
    std::unique_lock lock(mutex_);
    if (!message_added_.wait_for(lock, timeout, [this] { return !messages_.empty(); })) {
      throw std::runtime_error("no message arrived within the timeout");
    }
    Message message = std::move(messages_.front());
    messages_.pop_front();
    lock.unlock();
    const NodeIndex destination = message.destination.node_index;
    if (destination == paused_node_) return held_messages_.push_back(std::move(message));
    if (message.channel != Channel::kControl) {
      return destination == kCoordinatorIndex
                 ? session_streams_->handle_message(std::move(message))
                 : managers_[destination]->handle_stream_message(std::move(message));
    }
    ControlBody body = decode_control_message(message).body;
    if (auto* start = std::get_if<StartQuery>(&body)) {
      managers_[destination]->start_query(std::move(*start));
      return after_start_(destination);
    }
    const auto& finished = std::get<QueryFinished>(body);
    finished_nodes_[finished.query_id].insert(message.source.node_index);
    if (finished.error) errors_.try_emplace(finished.query_id, *finished.error);
  }

  // Delivers messages until there are none for a while. Fails if they never stop.
  void deliver_until_idle() {
    EXPECT_THAT(
        [this] {
          for (int count = 0; count < 100'000; ++count)
            deliver_message(std::chrono::milliseconds(50));
        },
        ThrowsMessage<std::runtime_error>(HasSubstr("timeout")));
  }

  void resume_node() {
    paused_node_.reset();
    const std::lock_guard lock(mutex_);
    messages_.insert(messages_.begin(), held_messages_.begin(), held_messages_.end());
    held_messages_.clear();
  }

  // Returns false after the last batch.
  bool fetch_batch(Query& query) {
    while (true) {
      Batch batch;
      const FetchResult result = query.execution->fetch(batch);
      if (result == FetchResult::kBatch) query.batches.push_back(std::move(batch));
      if (result == FetchResult::kBatch || result == FetchResult::kFinished) {
        return result == FetchResult::kBatch;
      }
      if (errors_.contains(query.id)) throw Error(errors_[query.id]);
      if (result == FetchResult::kBlocked) deliver_message();
    }
  }

  // Every node must end without being cancelled.
  std::vector<std::string> finish_query(Query query) {
    while (fetch_batch(query)) {
    }
    wait_for_nodes(query);
    EXPECT_FALSE(errors_.contains(query.id)) << errors_[query.id].message;
    return format_sorted_rows(get_rows(query.batches));
  }

  void wait_for_nodes(const Query& query) {
    while (finished_nodes_[query.id].size() < all_nodes_.size()) deliver_message();
  }
  void cancel_query(const Query& query) {
    for (const auto& manager : managers_) manager->cancel_query(query.id);
    wait_for_nodes(query);
  }

  PlanNode make_scan(StorageId storage_id) { return builder_.make_integer_scan(storage_id, 2); }
  PlanNode make_gather(PlanNode child) {
    return builder_.make_parent(
        ExchangeOperator{ExchangeKind::kGather, {}, all_nodes_, {kCoordinatorIndex}},
        std::move(child));
  }
  PlanNode make_exchange(ExchangeKind kind, PlanNode child) {
    ExchangeOperator exchange{kind, {child.output_columns[0]}, all_nodes_, all_nodes_};
    return builder_.make_parent(std::move(exchange), std::move(child));
  }
  PlanNode make_repartition(StorageId storage_id) {
    return make_exchange(ExchangeKind::kRepartition, make_scan(storage_id));
  }
  // Emits (first column, row count).
  PlanNode make_count(PlanNode child) {
    const ColumnId key = child.output_columns[0];
    const ColumnId count = builder_.add_column(TypeId::kInt64);
    return builder_.make_node(AggregateOperator{{key}, {{count}}}, {std::move(child)},
                              {key, count});
  }

  // Its rows are get_six_slice_result(). The build side of the last join is empty on most nodes.
  PlanNode make_six_slice_plan() {
    PlanNode node = builder_.make_equijoin(JoinKind::kSemi, make_repartition(kSkewed),
                                           make_repartition(kUniform));
    node = builder_.make_equijoin(JoinKind::kAnti, std::move(node),
                                  make_exchange(ExchangeKind::kBroadcast, make_scan(kEmpty)));
    node = make_exchange(ExchangeKind::kRepartition, std::move(node));
    return make_count(
        builder_.make_equijoin(JoinKind::kInner, std::move(node), make_repartition(kSparse)));
  }
  [[nodiscard]] std::vector<std::string> get_six_slice_result() const {
    return {fmt::format("7|{}|", (all_nodes_.size() + 2) / 3 * (kSkewedRowCount - 10))};
  }

  PlanBuilder builder_;
  std::vector<NodeIndex> all_nodes_;
  std::optional<NodeIndex> paused_node_;
  std::function<void(NodeIndex)> after_start_ = [](NodeIndex) {};
  std::map<QueryId, std::set<NodeIndex>> finished_nodes_;
  std::map<QueryId, ErrorInfo> errors_;

  std::mutex mutex_;
  std::condition_variable message_added_;
  std::deque<Message> messages_;
  std::vector<Message> held_messages_;
  uint64_t last_sequence_ = 0;
  UnusedPostgresEvaluator postgres_evaluator_;
  InMemoryMesh session_mesh_{*this, {kCoordinatorIndex, kSessionId}};
  std::unique_ptr<StreamManager> session_streams_ =
      StreamManager::create(session_mesh_, kSmallestWindow);
  MemoryBudget session_budget_{1 << 30};
  std::deque<InMemoryMesh> meshes_;
  std::vector<std::unique_ptr<QueryManager>> managers_;
};

TEST_F(QueryManagerTest, FinishesSixSlicesOn64NodesWithSkewAndEmptyNodes) {
  start_cluster(64);
  EXPECT_EQ(finish_query(start_query(make_six_slice_plan())), get_six_slice_result());
}

TEST_F(QueryManagerTest, SpillsOnManyThreadsWhileEachNodeInTurnStartsLate) {
  start_cluster(4, 3, 50'000);
  for (const NodeIndex index : all_nodes_) {
    paused_node_ = index;
    Query six_slices = start_query(make_six_slice_plan());
    Query spilling = start_query(make_count(builder_.make_equijoin(
        JoinKind::kInner, make_repartition(kSparse), make_repartition(kSkewed))));
    deliver_until_idle();
    resume_node();
    EXPECT_EQ(finish_query(std::move(six_slices)), get_six_slice_result());
    EXPECT_EQ(finish_query(std::move(spilling)), get_six_slice_result());
  }
}

TEST_F(QueryManagerTest, JoinKeysFilterTheScansBelowAnExchange) {
  start_cluster(5, 2);
  const auto join_with_estimates = [&](PlanNode probe, PlanNode build) {
    probe.estimated_row_count = 1e5;
    return builder_.make_equijoin(JoinKind::kSemi, std::move(probe), std::move(build));
  };
  // The rows of kSkewed with other keys than 7 would raise an error in the scan's slice.
  const PlanNode scan = make_scan(kSkewed);
  const Expression key = builder_.make_reference(scan.output_columns[0]);
  const Expression divisor =
      make_function("int8mi", key.type, {key, make_constant(int64_t{50}, key.type)});
  const PlanNode quotients = builder_.make_parent(
      FilterOperator{{make_comparison(Comparison::kLess,
                                      make_function("int8div", key.type, {key, divisor}), key)}},
      scan);
  const PlanNode probe = make_exchange(ExchangeKind::kRepartition, quotients);
  for (const ExchangeKind kind : {ExchangeKind::kRepartition, ExchangeKind::kBroadcast}) {
    const PlanNode join = join_with_estimates(probe, make_exchange(kind, make_scan(kSparse)));
    EXPECT_EQ(finish_query(start_query(make_count(join))), get_six_slice_result());
  }
  EXPECT_EQ(finish_query(start_query(join_with_estimates(probe, make_scan(kEmpty)))).size(), 0);
  // This build side has too many keys to send.
  const PlanNode join = join_with_estimates(make_repartition(kSparse), make_repartition(kSkewed));
  EXPECT_THAT(finish_query(start_query(join)), testing::ElementsAre("7|0|"));
}

TEST_F(QueryManagerTest, LimitEndsEverySliceBelowIt) {
  start_cluster(64);
  const PlanNode join =
      builder_.make_equijoin(JoinKind::kLeft, make_repartition(kLarge), make_repartition(kSparse));
  const PlanNode root = builder_.make_parent(LimitOperator{5}, make_gather(join));
  EXPECT_EQ(finish_query(start_plan(root)).size(), 5);
}

TEST_F(QueryManagerTest, ClosedReceiversEndSlicesThatHaveSentNothing) {
  start_cluster(3, 2);
  const PlanNode counts =
      make_exchange(ExchangeKind::kBroadcast, make_count(make_repartition(kLarge)));
  EXPECT_EQ(
      finish_query(start_query(builder_.make_equijoin(JoinKind::kInner, counts, make_scan(kEmpty))))
          .size(),
      0);
  EXPECT_EQ(
      finish_query(start_plan(builder_.make_parent(LimitOperator{0}, make_gather(counts)))).size(),
      0);
}

TEST_F(QueryManagerTest, StalledClientAndPausedNodeStopTheSendersButNoOtherQuery) {
  start_cluster(4);
  Query stalled = start_query(make_repartition(kLarge));
  ASSERT_TRUE(fetch_batch(stalled));
  deliver_until_idle();
  EXPECT_LT(session_streams_->get_buffered_bytes(), 4 << 20);
  Query other = start_query(make_six_slice_plan());
  while (fetch_batch(other)) {
  }
  EXPECT_EQ(format_sorted_rows(get_rows(other.batches)), get_six_slice_result());
  wait_for_nodes(other);

  paused_node_ = 2;
  const Query blocked = start_query(make_count(make_repartition(kLarge)));
  deliver_until_idle();
  EXPECT_LE(held_messages_.size(), 2 * all_nodes_.size());
  resume_node();
  deliver_message();
  cancel_query(blocked);
  cancel_query(stalled);
  EXPECT_EQ(errors_[stalled.id].sqlstate, sqlstate::kQueryCanceled);
}

TEST_F(QueryManagerTest, ShortQueryOvertakesLongOnesWhichCanBeCancelled) {
  start_cluster(2);
  const PlanNode cross_join = builder_.make_join({}, make_scan(kLarge), make_scan(kUniform));
  std::vector<Query> long_queries;
  while (long_queries.size() < 5) long_queries.push_back(start_query(make_count(cross_join)));
  EXPECT_EQ(finish_query(start_query(make_scan(kSparse))).size(), 2);
  for (const auto& manager : managers_) manager->cancel_query({kSessionId, 0});
  for (const Query& query : long_queries) {
    wait_for_nodes(query);
    EXPECT_EQ(errors_[query.id].sqlstate, sqlstate::kQueryCanceled);
  }
}

TEST_F(QueryManagerTest, FailedSliceSendsNoEndMarker) {
  start_cluster(4);
  // Only the node that receives key 7 finds a second match.
  Query query = start_query(builder_.make_equijoin(JoinKind::kSingle, make_repartition(kSparse),
                                                   make_repartition(kSkewed)));
  EXPECT_THAT(
      [&] {
        while (fetch_batch(query)) {
        }
      },
      ThrowsMessage<Error>(HasSubstr("more than one row")));
  cancel_query(query);
  errors_.clear();
  deliver_until_idle();
  Batch batch;
  FetchResult result = FetchResult::kYielded;
  while (result == FetchResult::kYielded || result == FetchResult::kBatch)
    result = query.execution->fetch(batch);
  EXPECT_EQ(result, FetchResult::kBlocked);
}

TEST_F(QueryManagerTest, SessionSendsRowsToTheNodes) {
  start_cluster(5);
  int64_t batch_count = 0;
  const ExternalSource source = [&](Batch& batch) {
    batch = make_integer_batch(1000, [&](int64_t index) { return batch_count * 1000 + index; });
    return ++batch_count <= 100;
  };
  const PlanNode keys = builder_.make_parent(
      ExchangeOperator{ExchangeKind::kBroadcast, {}, {kCoordinatorIndex}, all_nodes_},
      builder_.make_postgres_scan(0, {{TypeId::kInt64}}));
  EXPECT_THAT(finish_query(start_query(
                  builder_.make_equijoin(JoinKind::kInner, keys, make_scan(kSparse)), {source})),
              testing::ElementsAre("7|7|0|", "8|8|1|"));
}

TEST_F(QueryManagerTest, DisconnectFailsOnlyTheQueriesThatExchangeRowsWithThePeer) {
  start_cluster(3);
  Query local = start_query(make_scan(kLarge));
  Query exchanging = start_query(make_repartition(kLarge));
  deliver_until_idle();
  managers_[0]->handle_disconnect(2, "connection reset");
  EXPECT_THAT(
      [&] {
        while (fetch_batch(exchanging)) {
        }
      },
      ThrowsMessage<Error>(HasSubstr("has no connection to data node \"data2\"")));
  EXPECT_TRUE(finished_nodes_[local.id].empty());
}

TEST_F(QueryManagerTest, DisconnectBeforeThePlanIsDecodedFailsOnlyTheQueriesOfThePeer) {
  start_cluster(2);
  after_start_ = [this](NodeIndex index) {
    if (index == 0) managers_[0]->handle_disconnect(1, "connection reset");
  };
  // An executor thread decodes the plan, so most iterations disconnect before it has.
  for (int iteration = 0; iteration < 100; ++iteration) {
    const bool is_exchanging = iteration % 2 == 1;
    Query query = start_query(is_exchanging ? make_repartition(kLarge) : make_scan(kSparse));
    if (is_exchanging) {
      while (!errors_.contains(query.id)) deliver_message();
      EXPECT_THAT(errors_[query.id].message, HasSubstr("has no connection"));
      cancel_query(query);
    } else {
      EXPECT_EQ(finish_query(std::move(query)).size(), 2);
    }
  }
}

TEST_F(QueryManagerTest, ReportsRowsThatWereLostAfterTheSenderFinished) {
  start_cluster(2);
  paused_node_ = 0;
  Query query = start_plan(builder_.make_parent(
      ExchangeOperator{ExchangeKind::kGather, {}, {0}, {kCoordinatorIndex}},
      builder_.make_parent(ExchangeOperator{ExchangeKind::kGather, {}, {1}, {0}},
                           make_scan(kSparse))));
  while (finished_nodes_[query.id].empty()) deliver_message();
  std::erase_if(held_messages_,
                [](const Message& message) { return message.source.node_index == 1; });
  managers_[0]->handle_disconnect(1, "connection reset");
  managers_[1]->handle_disconnect(0, "connection reset");
  resume_node();
  EXPECT_THAT([&] { fetch_batch(query); }, ThrowsMessage<Error>(HasSubstr("has no connection")));
}

TEST_F(QueryManagerTest, ReportsMalformedPlans) {
  start_cluster(1);
  const std::string plan = encode_plan(*builder_.finish(make_gather(make_scan(99))));
  for (const std::string& bytes : {plan, plan.substr(0, plan.size() / 2), std::string()}) {
    const Query query{{kSessionId, ++last_sequence_}};
    managers_[0]->start_query({.query_id = query.id, .plan = bytes});
    wait_for_nodes(query);
    EXPECT_THAT(errors_[query.id].message,
                HasSubstr(bytes == plan ? "was not captured" : "malformed"));
  }
}

}  // namespace
}  // namespace mpp
