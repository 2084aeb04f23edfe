#include "coordinator/hooks/stages.h"

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>

#include <string>

namespace mpp {
namespace {

struct TraceCall {
  std::string* trace;
  int value;
};

std::string* get_statement(TraceCall call) { return call.trace; }

void append_value(TraceCall call) { *call.trace += std::to_string(call.value); }
void append_by_pointer(std::string* trace) { *trace += "p"; }
void append_by_reference(std::string& trace) { trace += "r"; }

void append_parentheses(std::string& trace, absl::FunctionRef<void()> run) {
  trace += "(";
  run();
  trace += ")";
}

void repeat_with_next_value(TraceCall call, void (*next_stage)(TraceCall)) {
  next_stage(call);
  next_stage({call.trace, call.value + 1});
}

constexpr Stage<TraceCall> kTraceStages[] = {run_after<append_by_reference>,
                                             run_around<append_parentheses>, repeat_with_next_value,
                                             run_before<append_by_pointer>};

TEST(StagesTest, EachStageEnclosesTheLaterOnes) {
  std::string trace;
  run_stages<kTraceStages, append_value>(TraceCall{&trace, 1});
  EXPECT_EQ(trace, "(p1p2)r");
}

int get_value(TraceCall call) { return call.value; }

int answer_negative_value(TraceCall call, int (*next_stage)(TraceCall)) {
  return call.value < 0 ? 0 : next_stage(call);
}

constexpr Stage<TraceCall, int> kValueStages[] = {answer_negative_value, run_before<append_value>};

TEST(StagesTest, StageCanReturnWithoutTheLaterOnes) {
  std::string trace;
  EXPECT_EQ((run_stages<kValueStages, get_value>(TraceCall{&trace, -1})), 0);
  EXPECT_EQ((run_stages<kValueStages, get_value>(TraceCall{&trace, 7})), 7);
  EXPECT_EQ(trace, "7");
}

}  // namespace
}  // namespace mpp
