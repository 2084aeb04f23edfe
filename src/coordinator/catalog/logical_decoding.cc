#include "coordinator/catalog/logical_decoding.h"

#include <cstring>
#include <string_view>

#include "coordinator/catalog/table_descriptor.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/xact.h"
#include "access/xlog_internal.h"
#include "access/xloginsert.h"
#include "catalog/pg_publication.h"
#include "commands/defrem.h"
#include "replication/decode.h"
#include "replication/logical.h"
#include "replication/snapbuild.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Part of the on-disk format.
constexpr RmgrId kDecodingResourceManagerId = 215;

constexpr char kPublicationDetail[] =
    "The rows of a distributed table are not in the coordinator's write-ahead log.";
constexpr char kPublicationHint[] =
    "Publish only heap tables, by name or by schema, or give the table the access method heap.";

// The session's last transaction with changes that a replication slot would decode for a heap
// table.
std::optional<Gxid> last_changing_gxid;

// C-style code, as are the functions below.
List* list_publication_oids() {
  Relation catalog = table_open(PublicationRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, nullptr, 0, nullptr);
  List* oids = NIL;
  while (HeapTuple tuple = systable_getnext(scan)) {
    oids = lappend_oid(oids, reinterpret_cast<Form_pg_publication>(GETSTRUCT(tuple))->oid);
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return oids;
}

List* list_published_tables(const Publication& publication) {
  if (publication.alltables) return GetAllTablesPublicationRelations(false);
  return list_concat(GetPublicationRelations(publication.oid, PUBLICATION_PART_LEAF),
                     GetAllSchemaPublicationRelations(publication.oid, PUBLICATION_PART_LEAF));
}

Oid read_database_oid(XLogReaderState* record) {
  Oid database_oid = InvalidOid;
  std::memcpy(&database_oid, XLogRecGetData(record), sizeof database_oid);
  return database_oid;
}

void decode_record(LogicalDecodingContext* context, XLogRecordBuffer* buffer) {
  const TransactionId xid = XLogRecGetXid(buffer->record);
  ReorderBufferProcessXid(context->reorder, xid, buffer->origptr);
  const ReplicationSlotPersistentData& slot = context->slot->data;
  if (context->fast_forward || slot.database != read_database_oid(buffer->record) ||
      std::string_view(NameStr(slot.plugin)) == "pgoutput" ||
      SnapBuildCurrentState(context->snapshot_builder) < SNAPBUILD_CONSISTENT ||
      SnapBuildXactNeedsSkip(context->snapshot_builder, buffer->origptr)) {
    return;
  }
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("output plugin \"%s\" cannot decode transaction %u, which changed distributed "
                 "tables",
                 NameStr(slot.plugin), xid),
          errdetail("%s", kPublicationDetail),
          errhint("Use pgoutput with a publication of heap tables, or skip the transaction with "
                  "pg_replication_slot_advance('%s', '%X/%X').",
                  NameStr(slot.name), static_cast<uint32>(buffer->endptr >> 32),
                  static_cast<uint32>(buffer->endptr)));
}

}  // namespace

void check_publications() {
  const Oid access_method_oid =
      call_postgres([] { return get_table_am_oid(kAccessMethodName, true); });
  if (access_method_oid == InvalidOid) return;
  foreach_oid(publication_oid, call_postgres(list_publication_oids)) {
    const Publication* publication = call_postgres([&] { return GetPublication(publication_oid); });
    foreach_oid(table_oid, call_postgres([&] { return list_published_tables(*publication); })) {
      if (call_postgres([&] {
            return get_rel_relkind(table_oid) != RELKIND_RELATION ||
                   get_rel_relam(table_oid) != access_method_oid;
          })) {
        continue;
      }
      throw Error(
          sqlstate::kFeatureNotSupported,
          fmt::format("publication \"{}\" cannot include distributed table \"{}\"",
                      publication->name, call_postgres([&] { return get_rel_name(table_oid); })),
          kPublicationDetail, kPublicationHint);
    }
  }
}

void note_table_change(Oid table_oid) {
  if (!XLogLogicalInfoActive()) return;
  const OpenRelation table(table_oid, NoLock);
  PublicationDesc description;
  call_postgres([&] { RelationBuildPublicationDesc(table.get(), &description); });
  const PublicationActions& actions = description.pubactions;
  if (actions.pubinsert || actions.pubupdate || actions.pubdelete) {
    throw Error(
        sqlstate::kFeatureNotSupported,
        fmt::format("cannot change distributed table \"{}\" while a publication includes it",
                    RelationGetRelationName(table.get())),
        kPublicationDetail, kPublicationHint);
  }
  if (is_publishable_relation(table.get()))
    last_changing_gxid = call_postgres([] { return GetTopFullTransactionId().value; });
}

void log_undecodable_changes() {
  if (last_changing_gxid != GetTopFullTransactionIdIfAny().value) return;
  call_postgres([] {
    XLogBeginInsert();
    XLogRegisterData(&MyDatabaseId, sizeof MyDatabaseId);
    XLogInsert(kDecodingResourceManagerId, 0);
  });
}

void register_decoding_resource_manager() {
  static const RmgrData kResourceManager{.rm_name = "pg_mpp_decoding",
                                         .rm_redo = [](XLogReaderState*) {},
                                         .rm_desc =
                                             [](StringInfo text, XLogReaderState* record) {
                                               appendStringInfo(text, "database %u",
                                                                read_database_oid(record));
                                             },
                                         .rm_identify = [](uint8) { return "DISTRIBUTED_CHANGES"; },
                                         .rm_decode = decode_record};
  RegisterCustomRmgr(kDecodingResourceManagerId, &kResourceManager);
}

}  // namespace mpp
