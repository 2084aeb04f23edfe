#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <condition_variable>
#include <future>

#include "engine/node/store_service.h"
#include "engine/store/segment_insertion.h"
#include "engine/store/test_support.h"

namespace mpp {

// A StoreService with its real threads and files. The test's thread is both the node's main thread
// and a coordinator.
class TestNode : private Transport {
 public:
  explicit TestNode(NodeIndex node_index = 0, std::vector<ShardId> initial_shard_ids = {0})
      : initial_shard_ids_(std::move(initial_shard_ids)) {
    options.mesh = {.node_index = node_index, .data_nodes = {{"data0"}, {"data1"}, {"data2"}}};
    options.segment_directory =
        fmt::format("{}mpp_store_test_{}_{}", testing::TempDir(), getpid(), node_index);
    options.segment_file_min_rows = 100;
    options.reserved_disk_bytes = 0;
    options.wake_main_thread = [this] { wake(); };
    std::filesystem::create_directories(options.segment_directory);
    restart();
  }
  ~TestNode() override {
    service_.reset();
    std::filesystem::remove_all(options.segment_directory);
  }

  void stop() { service_.reset(); }
  // Crashes the node, and starts it with the current `options`.
  void restart(bool is_activated = true) {
    service_.reset();
    disk.crash();
    service_ = std::make_unique<StoreService>(options, disk, static_cast<Transport&>(*this));
    state = call<GetNodeStateReply>(GetNodeState{});
    if (is_activated)
      call(ActivateNode{.epoch = {.epoch_id = 1}, .initial_shard_ids = initial_shard_ids_});
  }

  template <typename Condition>
  void wait_until(Condition condition) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!condition()) {
      if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("timed out");
      for (TestNode* peer : peers) peer->run_pending_work();
      const auto timeout = std::min(run_pending_work(), std::chrono::milliseconds(1));
      std::unique_lock lock(mutex_);
      wake_condition_.wait_for(lock, timeout, [this] { return std::exchange(is_woken_, false); });
    }
  }

  uint64_t send_request(ControlBody request) {
    service_->handle_request({}, {++last_request_id_, std::move(request)});
    return last_request_id_;
  }
  bool has_reply(uint64_t request_id) {
    const std::lock_guard lock(mutex_);
    return replies_.contains(request_id);
  }
  // Throws an error reply. Request id 0 stands for the last notification.
  template <typename Reply = EmptyReply>
  Reply await_reply(uint64_t request_id) {
    wait_until([&] { return has_reply(request_id); });
    const std::lock_guard lock(mutex_);
    ControlBody reply = std::move(replies_.extract(request_id).mapped());
    if (const auto* error = std::get_if<ErrorInfo>(&reply)) throw Error(*error);
    return std::get<Reply>(std::move(reply));
  }
  template <typename Reply = EmptyReply>
  Reply call(ControlBody request) {
    return await_reply<Reply>(send_request(std::move(request)));
  }
  void notify(ControlBody notification) {
    service_->handle_request({}, {0, std::move(notification)});
  }

  [[nodiscard]] DistributedSnapshot take_snapshot() const {
    return {next_gxid_, {running_gxids_.begin(), running_gxids_.end()}};
  }
  TransactionContext begin() {
    running_gxids_.insert(next_gxid_);
    return {.gxid = next_gxid_++,
            .subtransaction_id = 1,
            .incarnations = {state.incarnation, state.incarnation},
            .snapshot = take_snapshot()};
  }
  uint64_t prepare(const TransactionContext& transaction) {
    return call<PrepareTransactionReply>(PrepareTransaction{transaction, {{replica, 1}}})
        .vote_number;
  }
  // Ends the transaction on the coordinator only.
  void finish(const TransactionContext& transaction) { running_gxids_.erase(transaction.gxid); }
  void settle(const TransactionContext& transaction, bool is_committed) {
    finish(transaction);
    notify(SettleTransactions{{{transaction.gxid, is_committed}}});
  }
  void commit(const TransactionContext& transaction) {
    prepare(transaction);
    settle(transaction, true);
  }
  SynchronizeNodeReply synchronize(std::vector<DistributedSnapshot> live_snapshots = {}) {
    return call<SynchronizeNodeReply>(
        SynchronizeNode{{.epoch_id = 1}, {take_snapshot(), std::move(live_snapshots)}});
  }

  std::future<std::shared_ptr<const TableSnapshot>> start_capture(
      const TransactionContext& context) {
    const auto result = std::make_shared<std::promise<std::shared_ptr<const TableSnapshot>>>();
    auto future = result->get_future();
    service_->capture_tables(
        context, {{schema.storage_id, {replica}}}, [result](TableSnapshots tables, auto error) {
          if (error) return result->set_exception(std::make_exception_ptr(Error(*error)));
          result->set_value(tables.begin()->second);
        });
    return future;
  }
  std::shared_ptr<const TableSnapshot> capture(const TransactionContext& context) {
    auto future = start_capture(context);
    wait_until(
        [&] { return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
    return future.get();
  }
  std::shared_ptr<const TableSnapshot> capture() { return capture({.snapshot = take_snapshot()}); }

  WriteRowsReply insert(const TransactionContext& transaction, const std::vector<Account>& accounts,
                        bool has_more_rows = false) {
    if (has_more_rows) {
      return call<WriteRowsReply>(
          AppendBufferedRows{transaction, replica, schema, encode_accounts(accounts)});
    }
    if (const WriteRowsReply reply = flush_rows(transaction); has_conflict(reply)) return reply;
    return call<WriteRowsReply>(
        WriteRows{transaction, replica, schema, {}, {}, encode_accounts(accounts)});
  }
  WriteRowsReply flush_rows(const TransactionContext& transaction) {
    return call<WriteRowsReply>(FlushBufferedRows{transaction, schema.storage_id});
  }
  // Returns the first row id.
  RowId insert_and_commit(const std::vector<Account>& accounts) {
    const TransactionContext transaction = begin();
    const RowId first_row_id = insert(transaction, accounts).first_row_id;
    commit(transaction);
    return first_row_id;
  }
  RowResult lock_row(const TransactionContext& transaction, RowId row_id,
                     std::optional<RowLockMode> mode, bool is_newest_version_requested = false) {
    ControlBody request =
        ReadRowVersions{transaction, replica, schema, {row_id}, is_newest_version_requested};
    if (mode) {
      request = AcquireRowLocks{
          transaction, replica, schema, {row_id}, {*mode, is_newest_version_requested}};
    }
    return call<RowVersionsReply>(std::move(request)).results.at(0);
  }
  // Adds 1 to every balance that the transaction sees.
  void update_all(const TransactionContext& transaction) {
    WriteRows request{transaction, replica, schema};
    std::vector<Account> accounts;
    for (const auto& [account, row_id] : scan_accounts(*capture(transaction))) {
      request.deleted_row_ids.push_back(row_id);
      accounts.push_back({account.id, account.balance + 1});
    }
    const auto locks = call<RowVersionsReply>(AcquireRowLocks{
        transaction, replica, schema, request.deleted_row_ids, {RowLockMode::kNoKeyExclusive}});
    for (const RowResult& result : locks.results) request.origins.push_back(result.origin);
    request.rows = encode_accounts(accounts);
    EXPECT_NE(call<WriteRowsReply>(std::move(request)).first_row_id, kInvalidRowId);
  }
  void update_all_and_commit() {
    const TransactionContext transaction = begin();
    update_all(transaction);
    commit(transaction);
  }

  StorageSize get_size() {
    const auto reply = call<GetStorageSizesReply>(GetStorageSizes{{schema.storage_id}});
    return reply.storages.empty() ? StorageSize{} : reply.storages.front();
  }
  [[nodiscard]] size_t count_files() const {
    return std::ranges::distance(std::filesystem::directory_iterator(options.segment_directory));
  }

  EngineOptions options;
  LossyDurableStore disk;
  GetNodeStateReply state;
  TableSchema schema = make_account_schema();
  // The replica that the methods above use.
  ShardReplica replica = kTestReplica;
  // By node index. wait_until() also runs their main threads and delivers their messages.
  std::vector<TestNode*> peers;
  // While set, the messages from the peers stay in the inbox.
  bool is_delaying_messages = false;

  std::vector<Message> take_inbox() {
    const std::lock_guard lock(mutex_);
    return std::exchange(inbox_, {});
  }
  void deliver_messages(const std::vector<Message>& messages) {
    for (const Message& message : messages)
      service_->handle_request(message.source, decode_control_message(message));
  }
  void disconnect_peer(NodeIndex node_index) {
    service_->handle_peer_disconnect(node_index, "reset");
  }

 private:
  std::chrono::milliseconds run_pending_work() {
    if (!is_delaying_messages) deliver_messages(take_inbox());
    return service_->run_main_thread_work();
  }
  void send(Message message) override {
    if (message.destination.node_index != kCoordinatorIndex) {
      TestNode& peer = *peers.at(message.destination.node_index);
      message.source = {options.mesh.node_index};
      const std::lock_guard lock(peer.mutex_);
      return peer.inbox_.push_back(std::move(message));
    }
    ControlMessage control = decode_control_message(message);
    {
      const std::lock_guard lock(mutex_);
      replies_[control.request_id] = std::move(control.body);
    }
    wake();
  }
  void wake() {
    {
      const std::lock_guard lock(mutex_);
      is_woken_ = true;
    }
    wake_condition_.notify_one();
  }

  const std::vector<ShardId> initial_shard_ids_;
  std::mutex mutex_;
  std::vector<Message> inbox_;
  std::condition_variable wake_condition_;
  bool is_woken_ = false;
  std::map<uint64_t, ControlBody> replies_;
  uint64_t last_request_id_ = 0;
  Gxid next_gxid_ = 100;
  std::set<Gxid> running_gxids_;
  std::unique_ptr<StoreService> service_;
};

inline std::vector<Account> make_accounts(int64_t first_id, int64_t count, int64_t balance = 0) {
  std::vector<Account> accounts;
  for (int64_t id = first_id; id < first_id + count; ++id) accounts.push_back({id, balance});
  return accounts;
}

// Returns the SQLSTATE that `action` throws, or an empty string.
template <typename Action>
std::string get_sqlstate(Action action) {
  try {
    action();
    return {};
  } catch (const Error& error) {
    EXPECT_TRUE(error.get_info().message.starts_with("data node \"data")) << error.what();
    return error.get_info().sqlstate;
  }
}

}  // namespace mpp
