#include "common/redundant_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "common/error.h"
#include "common/small_file.h"

namespace mpp {
namespace {

namespace fs = std::filesystem;

class RedundantFileTest : public testing::Test {
 protected:
  void TearDown() override { remove_redundant_file(path_); }

  const fs::path path_ = fs::path(testing::TempDir()) / fmt::format("redundant_{}", getpid());
  const std::array<fs::path, 2> paths_ = {path_, path_.string() + ".copy"};
};

TEST_F(RedundantFileTest, SurvivesEachFaultOfOneFile) {
  std::mt19937 random(1);
  std::array<std::vector<std::string>, 2> versions;
  for (int round = 0; round < 40; ++round) {
    const std::string content = fmt::format("state {}", round);
    write_redundant_file(path_, content);
    for (const size_t index : {0, 1}) {
      std::ifstream file(paths_[index], std::ios::binary);
      versions[index].emplace_back(std::istreambuf_iterator<char>(file),
                                   std::istreambuf_iterator<char>());
    }
    const size_t index = random() % 2;
    std::string bytes = versions[index].back();
    if (round % 4 == 0) bytes = versions[index][random() % versions[index].size()];
    if (round % 4 == 1) bytes[random() % bytes.size()] ^= 1;
    if (round % 4 == 2) bytes.resize(random() % bytes.size());
    std::ofstream(paths_[index], std::ios::binary) << bytes;
    if (round % 4 == 3) fs::remove(paths_[index]);
    EXPECT_EQ(read_redundant_file(path_), content);
    std::ofstream(paths_[index], std::ios::binary) << versions[index].back();
  }
}

TEST_F(RedundantFileTest, ReadsWhatAnEarlierReleaseHasWritten) {
  write_redundant_file(path_, "first");
  write_small_file(path_, "second");
  EXPECT_EQ(read_redundant_file(path_), "second");
}

TEST_F(RedundantFileTest, TellsAbsenceFromDamage) {
  EXPECT_EQ(read_redundant_file(path_), std::nullopt);
  std::ofstream(paths_[1]).flush();
  EXPECT_THROW(read_redundant_file(path_), Error);
}

}  // namespace
}  // namespace mpp
