#include "transaction/register/voter_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <numeric>

namespace mpp {
namespace {

class VoterFileTest : public testing::Test {
 protected:
  ~VoterFileTest() override { std::filesystem::remove(path_); }

  // Each call is one run of a data node.
  void flush_terms(std::initializer_list<uint64_t> terms) {
    VoterFile file(path_);
    file.read_state();
    for (const uint64_t term : terms) file.flush_state({term});
  }

  uint64_t read_term() { return VoterFile(path_).read_state().promised_term; }

  void damage_byte(std::streamoff offset) {
    std::fstream(path_, std::ios::in | std::ios::out | std::ios::binary).seekp(offset).put('\x7f');
  }

  const std::filesystem::path path_ = testing::TempDir() + "voter_" + std::to_string(getpid());
};

TEST_F(VoterFileTest, ReturnsTheLastStateOfAnyRun) {
  EXPECT_EQ(read_term(), 0);
  flush_terms({1, 2, 3});
  EXPECT_EQ(read_term(), 3);
  flush_terms({4});
  EXPECT_EQ(read_term(), 4);
}

TEST_F(VoterFileTest, HoldsTheLargestRecord) {
  VoterSet voters(kMaxNodeCount);
  std::iota(voters.begin(), voters.end(), 0);
  const RegisterRecord record{1, 2, {3, 4, 5}, voters, voters, 6};
  VoterFile file(path_);
  file.flush_state({1, record});
  file.flush_state({1, record});
  EXPECT_EQ(std::filesystem::file_size(path_), 16384);
  EXPECT_EQ(VoterFile(path_).read_state().record, record);
}

TEST_F(VoterFileTest, TakesADamagedSlotForAnOldDisk) {
  flush_terms({1, 2});
  damage_byte(23);
  EXPECT_EQ(read_term(), 1);
  damage_byte(8192 + 25);
  EXPECT_EQ(read_term(), 0);
  flush_terms({3});
  EXPECT_EQ(read_term(), 3);
}

}  // namespace
}  // namespace mpp
