#include "postgres/interruptible_expression.h"

#include <algorithm>
#include <span>

#include "postgres/nested_types.h"

extern "C" {
#include "catalog/pg_type.h"
#include "executor/execExpr.h"
#include "executor/executor.h"
#include "mb/pg_wchar.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "varatt.h"
}

namespace mpp {
namespace {

// The comparisons of characters between two checks for interrupts.
constexpr size_t kMaxStepCount = size_t{1} << 22;

// translate() maps each character by itself, so it can run on one part of the text at a time.
Datum translate_in_parts(FunctionCallInfo call) {
  text* source = DatumGetTextPP(call->args[0].value);
  text* alphabet = DatumGetTextPP(call->args[1].value);
  const size_t max_part_bytes =
      std::max<size_t>(kMaxStepCount / (VARSIZE_ANY_EXHDR(alphabet) + 1), MAX_MULTIBYTE_CHAR_LEN);
  size_t remaining_bytes = VARSIZE_ANY_EXHDR(source);
  // translate() refuses a text whose result could be too large.
  if (remaining_bytes <= max_part_bytes ||
      !AllocSizeIsValid(remaining_bytes * pg_database_encoding_max_length() + VARHDRSZ)) {
    return translate(call);
  }
  StringInfoData result;
  initStringInfo(&result);
  appendStringInfoSpaces(&result, VARHDRSZ);
  for (const char* position = VARDATA_ANY(source); remaining_bytes > 0;) {
    CHECK_FOR_INTERRUPTS();
    const int part_bytes =
        pg_mbcliplen(position, static_cast<int>(remaining_bytes), static_cast<int>(max_part_bytes));
    text* part = cstring_to_text_with_len(position, part_bytes);
    text* translated = DatumGetTextPP(DirectFunctionCall3(
        translate, PointerGetDatum(part), PointerGetDatum(alphabet), call->args[2].value));
    appendBinaryStringInfo(&result, VARDATA_ANY(translated),
                           static_cast<int>(VARSIZE_ANY_EXHDR(translated)));
    if (translated != part) pfree(translated);
    pfree(part);
    position += part_bytes;
    remaining_bytes -= part_bytes;
  }
  SET_VARSIZE(result.data, result.len);
  return PointerGetDatum(result.data);
}

// hashname() ignores a nondeterministic collation, also that of a composite's attribute.
bool may_have_inconsistent_hash(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, ScalarArrayOpExpr)) {
    const auto* comparison = castNode(ScalarArrayOpExpr, node);
    const Oid type_oid = getBaseType(exprType(static_cast<Node*>(linitial(comparison->args))));
    if (type_oid == NAMEOID
            ? OidIsValid(comparison->inputcollid) &&
                  !get_collation_isdeterministic(comparison->inputcollid)
            : type_oid == RECORDOID || list_member_oid(list_nested_types(type_oid), NAMEOID)) {
      return true;
    }
  }
  return expression_tree_walker_impl(node, may_have_inconsistent_hash, context);
}

}  // namespace

ExprState* compile_interruptible_expression(Expr* expression) {
  auto* node = reinterpret_cast<Node*>(expression);
  if (!may_have_inconsistent_hash(node, nullptr)) convert_saop_to_hashed_saop(node);
  ExprState* state = ExecInitExpr(expression, nullptr);
  for (ExprEvalStep& step : std::span(state->steps, state->steps_len)) {
    if (ExecEvalStepOp(state, &step) == EEOP_FUNCEXPR_STRICT && step.d.func.fn_addr == translate) {
      step.d.func.fn_addr = translate_in_parts;
    }
  }
  return state;
}

}  // namespace mpp
