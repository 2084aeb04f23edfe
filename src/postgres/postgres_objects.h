#pragma once

// RAII wrappers for PostgreSQL objects. The constructors throw PostgresError; the destructors do
// not throw.

#include <memory>
#include <utility>

#include "postgres/error_boundary.h"

extern "C" {
#include "access/relation.h"
#include "access/table.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
}

namespace mpp {

// Keeps the lock until the transaction ends.
class OpenRelation {
 public:
  explicit OpenRelation(Oid relation_oid, LOCKMODE lock_mode = AccessShareLock)
      : relation_(call_postgres([&] { return relation_open(relation_oid, lock_mode); })) {}
  OpenRelation(const OpenRelation&) = delete;
  OpenRelation& operator=(const OpenRelation&) = delete;
  ~OpenRelation() { relation_close(relation_, NoLock); }

  [[nodiscard]] Relation get() const { return relation_; }
  Relation operator->() const { return relation_; }

 private:
  Relation relation_;
};

// Sees every committed transaction and all earlier commands of this one.
class LatestSnapshot {
 public:
  LatestSnapshot()
      : snapshot_(call_postgres([] { return RegisterSnapshot(GetLatestSnapshot()); })) {}
  LatestSnapshot(const LatestSnapshot&) = delete;
  LatestSnapshot& operator=(const LatestSnapshot&) = delete;
  ~LatestSnapshot() { UnregisterSnapshot(snapshot_); }

  [[nodiscard]] Snapshot get() const { return snapshot_; }

 private:
  Snapshot snapshot_;
};

class MemoryContextScope {
 public:
  explicit MemoryContextScope(MemoryContext context) : previous_(MemoryContextSwitchTo(context)) {}
  MemoryContextScope(const MemoryContextScope&) = delete;
  MemoryContextScope& operator=(const MemoryContextScope&) = delete;
  ~MemoryContextScope() { MemoryContextSwitchTo(previous_); }

 private:
  MemoryContext previous_;
};

inline MemoryContext make_memory_context(MemoryContext parent) {
  return call_postgres(
      [&] { return AllocSetContextCreate(parent, "mpp", ALLOCSET_DEFAULT_SIZES); });
}

// Returns an object that is destroyed when `context` is reset or deleted, also by an abort.
template <typename T, typename... Arguments>
T* make_in_context(MemoryContext context, Arguments&&... arguments) {
  auto* callback = static_cast<MemoryContextCallback*>(
      call_postgres([&] { return MemoryContextAlloc(context, sizeof(MemoryContextCallback)); }));
  auto* object = new T(std::forward<Arguments>(arguments)...);
  callback->func = [](void* argument) { delete static_cast<T*>(argument); };
  callback->arg = object;
  MemoryContextRegisterResetCallback(context, callback);
  return object;
}

inline const char* get_column_name(Relation relation, int column_number) {
  return NameStr(TupleDescAttr(RelationGetDescr(relation), column_number - 1)->attname);
}

}  // namespace mpp
