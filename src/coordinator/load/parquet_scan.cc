#include "coordinator/load/parquet_scan.h"

#include <ranges>

#include "common/url.h"
#include "coordinator/load/copy_plan.h"
#include "coordinator/load/store_servers.h"
#include "coordinator/query/session_memory.h"
#include "execution/expression_evaluator.h"
#include "execution/load/arrow_loader.h"
#include "execution/load/store_access.h"
#include "formats/column_names.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/nbtree.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_type.h"
#include "funcapi.h"
#include "mb/pg_wchar.h"
#include "parser/parse_type.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

class ParquetScan {
 public:
  explicit ParquetScan(FunctionCallInfo call)
      : result_(*reinterpret_cast<ReturnSetInfo*>(call->resultinfo)),
        descriptor_(result_.setDesc),
        inputs_(call_postgres([&] { return TupleDescGetAttInMetadata(descriptor_); })),
        context_(call_postgres([] {
          return AllocSetContextCreate(CurrentMemoryContext, "Parquet row", ALLOCSET_DEFAULT_SIZES);
        })),
        values_(descriptor_->natts),
        nulls_(std::make_unique<bool[]>(descriptor_->natts)) {
    std::fill_n(nulls_.get(), descriptor_->natts, true);
    if (call->nargs > kDeclaredScanArgumentCount) {
      read_planner_arguments(call);
    } else {
      for (int index = 0; index < descriptor_->natts; ++index) attribute_indexes_.push_back(index);
    }
    for (const int index : attribute_indexes_) {
      columns_.push_back(describe_target(TupleDescAttr(descriptor_, index)));
      columns_.back().is_optional = DatumGetBool(call->args[1].value);
    }
  }

  void scan_files(InputFiles& files) {
    size_t read_count = 0;
    std::optional<std::vector<InferredColumn>> first_columns;
    for (size_t index = 0; index < files.get_files().size() && remaining_row_count_ != 0; ++index) {
      check_for_interrupts();
      const std::string& path = files.get_files()[index].path;
      if (first_columns && is_excluded_by_path(path, *first_columns)) continue;
      const std::unique_ptr<ParquetFile> file = open_parquet_input(files, index, columns_);
      if (!first_columns) first_columns = file->list_stored_columns();
      const std::vector<Filter> filters = select_filters(*file);
      for (int group = 0; group < file->get_row_group_count() && remaining_row_count_ != 0;
           ++group) {
        if (std::ranges::any_of(filters, [&](const Filter& filter) {
              return is_excluded(filter, file->find_value_range(group, filter.column_index));
            })) {
          continue;
        }
        scan_row_group(*file, group, path);
        ++read_count;
      }
    }
    call_postgres([&] { ereport(DEBUG1, errmsg("read %zu row groups of Parquet", read_count)); });
  }

 private:
  struct Filter {
    // In `columns_`.
    size_t column_index;
    int strategy;
    Datum value;
    Oid comparison_oid;
  };

  void read_planner_arguments(FunctionCallInfo call) {
    const NullableDatum* arguments = call->args + kDeclaredScanArgumentCount;
    remaining_row_count_ = DatumGetInt64(arguments[0].value);
    Datum* numbers = nullptr;
    int count = 0;
    call_postgres([&] {
      deconstruct_array_builtin(DatumGetArrayTypeP(arguments[1].value), INT4OID, &numbers, nullptr,
                                &count);
    });
    for (int index = 0; index < count; ++index)
      attribute_indexes_.push_back(DatumGetInt32(numbers[index]) - 1);
    for (int index = kDeclaredScanArgumentCount + 2; index < call->nargs; index += 3) {
      const int attribute_index = DatumGetInt32(call->args[index].value) - 1;
      const Oid comparison_oid = call_postgres([&] {
        const TypeCacheEntry* type = lookup_type_cache(
            TupleDescAttr(descriptor_, attribute_index)->atttypid, TYPECACHE_BTREE_OPFAMILY);
        return get_opfamily_proc(type->btree_opf, type->btree_opintype,
                                 getBaseType(get_fn_expr_argtype(call->flinfo, index + 2)),
                                 BTORDER_PROC);
      });
      if (comparison_oid == InvalidOid) continue;
      filters_.push_back(
          {static_cast<size_t>(std::ranges::find(attribute_indexes_, attribute_index) -
                               attribute_indexes_.begin()),
           DatumGetInt32(call->args[index + 1].value), call->args[index + 2].value,
           comparison_oid});
    }
  }

  [[nodiscard]] static const InferredColumn* find_column(const std::vector<InferredColumn>& columns,
                                                         const std::string& name) {
    const auto column = std::ranges::find_if(
        columns, [&](const InferredColumn& each) { return is_similar_name(each.name, name); });
    return column != columns.end() ? &*column : nullptr;
  }

  // A conversion to another type may change the order of a column's values.
  [[nodiscard]] std::vector<Filter> select_filters(const ParquetFile& file) const {
    std::vector<Filter> filters = filters_;
    std::erase_if(filters, [&](const Filter& filter) {
      const std::string type_name = file.get_type_name(filter.column_index);
      if (type_name.empty()) return false;
      const Oid type_oid =
          TupleDescAttr(descriptor_, attribute_indexes_[filter.column_index])->atttypid;
      return call_postgres([&] {
        Oid stored_oid = InvalidOid;
        int32 modifier = -1;
        parseTypeString(type_name.c_str(), &stored_oid, &modifier, nullptr);
        return stored_oid != type_oid;
      });
    });
    return filters;
  }

  // The first file shows which columns the directories supply.
  bool is_excluded_by_path(const std::string& path,
                           const std::vector<InferredColumn>& stored_columns) {
    if (filters_.empty()) return false;
    const std::vector<PartitionValue> values = load_arrow_module().list_partition_values(path);
    return std::ranges::any_of(filters_, [&](const Filter& filter) {
      const std::string& name = columns_[filter.column_index].name;
      if (find_column(stored_columns, name) != nullptr) return false;
      for (const PartitionValue& value : values | std::views::reverse) {
        if (is_similar_name(value.name, name))
          return !value.text || is_excluded(filter, ValueRange{*value.text, *value.text});
      }
      return false;
    });
  }

  bool is_excluded(const Filter& filter, const std::optional<ValueRange>& range) {
    if (!range) return false;
    const auto compare = [&](const std::string& text) -> std::optional<int> {
      return call_postgres([&]() -> std::optional<int> {
        // A truncated string may be invalid, and a row with an invalid value must raise its error.
        ErrorSaveContext errors{.type = T_ErrorSaveContext};
        Datum bound = 0;
        const bool is_valid =
            GetDatabaseEncoding() == PG_UTF8 &&
            pg_verify_mbstr(PG_UTF8, text.data(), static_cast<int>(text.size()), true) &&
            convert_text(filter.column_index, text, reinterpret_cast<Node*>(&errors), bound);
        if (!is_valid) return std::nullopt;
        return DatumGetInt32(
            OidFunctionCall2Coll(filter.comparison_oid, C_COLLATION_OID, bound, filter.value));
      });
    };
    const std::optional<int> min_order = compare(range->min);
    const std::optional<int> max_order = compare(range->max);
    if (!min_order || !max_order) return false;
    switch (filter.strategy) {
      case BTLessStrategyNumber:
        return min_order >= 0;
      case BTLessEqualStrategyNumber:
        return min_order > 0;
      case BTEqualStrategyNumber:
        return min_order > 0 || max_order < 0;
      case BTGreaterEqualStrategyNumber:
        return max_order < 0;
      default:
        return max_order <= 0;
    }
  }

  // C-style code. Raises an error if `errors` is null.
  bool convert_text(size_t column_index, const std::string& text, Node* errors,
                    Datum& value) const {
    const int index = attribute_indexes_[column_index];
    return InputFunctionCallSafe(
        &inputs_->attinfuncs[index],
        pg_any_to_server(text.c_str(), static_cast<int>(text.size()), PG_UTF8),
        inputs_->attioparams[index], inputs_->atttypmods[index], errors, &value);
  }

  void scan_row_group(ParquetFile& file, int group_index, const std::string& path) {
    const std::unique_ptr<RowGroupReader> reader = file.read_row_group(group_index);
    std::vector<std::string> texts(columns_.size());
    while (const uint32_t row_count = reader->read_batch()) {
      check_for_interrupts();
      for (uint32_t row = 0; row < row_count; ++row) {
        if (remaining_row_count_ == 0) return;
        if (remaining_row_count_ > 0) --remaining_row_count_;
        for (size_t index = 0; index < texts.size(); ++index) {
          texts[index].clear();
          nulls_[attribute_indexes_[index]] = !reader->append_value(index, row, texts[index]);
        }
        call_postgres([&] { store_row(texts, path.c_str()); });
      }
    }
  }

  // C-style code.
  void store_row(const std::vector<std::string>& texts, const char* path) {
    ErrorContextCallback callback{
        error_context_stack,
        [](void* name) { errcontext("file \"%s\"", static_cast<char*>(name)); },
        const_cast<char*>(path)};
    error_context_stack = &callback;
    MemoryContext caller_context = MemoryContextSwitchTo(context_);
    for (size_t index = 0; index < texts.size(); ++index) {
      const int attribute_index = attribute_indexes_[index];
      if (nulls_[attribute_index]) {
        // A domain may refuse NULL.
        InputFunctionCall(&inputs_->attinfuncs[attribute_index], nullptr,
                          inputs_->attioparams[attribute_index],
                          inputs_->atttypmods[attribute_index]);
      } else {
        convert_text(index, texts[index], nullptr, values_[attribute_index]);
      }
    }
    tuplestore_putvalues(result_.setResult, descriptor_, values_.data(), nulls_.get());
    MemoryContextSwitchTo(caller_context);
    MemoryContextReset(context_);
    error_context_stack = callback.previous;
  }

  ReturnSetInfo& result_;
  TupleDesc descriptor_;
  AttInMetadata* inputs_;
  MemoryContext context_;
  std::vector<Datum> values_;
  std::unique_ptr<bool[]> nulls_;
  // The columns that are read, and their positions in `descriptor_`.
  std::vector<TargetColumn> columns_;
  std::vector<int> attribute_indexes_;
  std::vector<Filter> filters_;
  // Negative without a limit.
  int64_t remaining_row_count_ = -1;
};

}  // namespace

InputFiles list_parquet_files(const std::string& pattern) {
  check_url_syntax(pattern);
  if (is_object_url(pattern)) return {pattern, resolve_store_access(nullptr, StoreUse::kRead)};
  if (call_postgres([] { return has_privs_of_role(GetUserId(), ROLE_PG_READ_SERVER_FILES); }))
    return {pattern, std::nullopt};
  throw Error(sqlstate::kInsufficientPrivilege, "permission denied to read a file of the server",
              "That needs the privileges of the role \"pg_read_server_files\".");
}

std::unique_ptr<ParquetFile> open_parquet_input(InputFiles& files, size_t index,
                                                const std::vector<TargetColumn>& columns) {
  return load_arrow_module().open_parquet_file(
      files.open_file(index), files.get_files()[index].path, columns,
      make_memory_limit(get_session_memory_budget(),
                        get_max_value_bytes(get_memory_limit_bytes())));
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_scan_parquet);
Datum mpp_scan_parquet(PG_FUNCTION_ARGS) {
  InitMaterializedSRF(fcinfo, MAT_SRF_USE_EXPECTED_DESC);
  const char* pattern = text_to_cstring(PG_GETARG_TEXT_PP(0));
  // The arrays of Parquet spell a missing element as NULL.
  const int nest_level = NewGUCNestLevel();
  set_config_option("array_nulls", "on", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0,
                    false);
  mpp::call_cpp([&] {
    mpp::InputFiles files = mpp::list_parquet_files(pattern);
    mpp::ParquetScan(fcinfo).scan_files(files);
  });
  AtEOXact_GUC(true, nest_level);
  return 0;
}
}
