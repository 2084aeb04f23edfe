#include "coordinator/session_state/transaction_local.h"

#include <gmock/gmock.h>

#include <stdexcept>
#include <vector>

namespace mpp {
namespace {

using testing::ElementsAre;

struct DestructionRecorder {
  ~DestructionRecorder() { destroyed_ids->push_back(id); }

  std::vector<int>* destroyed_ids;
  int id;
};

struct SubtransactionIds {
  void discard_subtransaction(uint32_t first_id) {
    std::erase_if(ids, [&](uint32_t id) { return id >= first_id; });
  }

  std::vector<uint32_t> ids;
};

struct Unconstructible {
  Unconstructible() { throw std::runtime_error("no memory"); }
};

TEST(TransactionLocalTest, EachTransactionGetsANewValue) {
  TransactionLocal<int> count;
  for (int transaction_index = 0; transaction_index < 3; ++transaction_index) {
    EXPECT_EQ(count.find_value(), nullptr);
    EXPECT_EQ(++*count, 1);
    EXPECT_EQ(++*count, 2);
    TransactionLocals::reset_all();
  }
}

TEST(TransactionLocalTest, NewestValueIsDestroyedFirst) {
  std::vector<int> destroyed_ids;
  TransactionLocal<DestructionRecorder> variables[3];
  for (const int id : {1, 2, 0, 1}) {
    variables[id]->destroyed_ids = &destroyed_ids;
    variables[id]->id = id;
  }
  TransactionLocals::reset_all();
  EXPECT_THAT(destroyed_ids, ElementsAre(0, 2, 1));
}

TEST(TransactionLocalTest, AbortReachesOnlyValuesThatExistAndHandleIt) {
  TransactionLocal<SubtransactionIds> used;
  TransactionLocal<SubtransactionIds> unused;
  TransactionLocal<int> count;
  used->ids = {1, 2, 3, 4};
  *count = 7;
  TransactionLocals::abort_subtransaction(3);
  EXPECT_THAT(used->ids, ElementsAre(1, 2));
  EXPECT_EQ(unused.find_value(), nullptr);
  EXPECT_EQ(*count, 7);
  TransactionLocals::reset_all();
}

TEST(TransactionLocalTest, FailedConstructionRegistersNothing) {
  TransactionLocal<Unconstructible> variable;
  EXPECT_THROW(*variable, std::runtime_error);
  EXPECT_THROW(*variable, std::runtime_error);
  TransactionLocals::reset_all();
  EXPECT_EQ(variable.find_value(), nullptr);
}

}  // namespace
}  // namespace mpp
