// Writes one table of the Jarrow warehouse as CSV to standard output.
//
// Each row depends only on the seed, the table, the shipment count and its index, so parts can be
// generated on different machines. Customers, products, destinations and carriers follow a Zipf
// law.

#include <CLI/CLI.hpp>

#include <functional>
#include <map>
#include <optional>

#include "csv_writer.h"
#include "random.h"

namespace jarrow {
namespace {

constexpr int64_t kDayCount = 1826;
constexpr int64_t kCalendarDayCount = 2557;  // Leaves two years for rows loaded later.
constexpr int64_t kShipmentsPerClaim = 20;

struct Scale {
  int64_t shipment_count;
  int64_t customer_count = std::max<int64_t>(1000, shipment_count / 400);
  int64_t product_count = std::clamp<int64_t>(shipment_count / 200, 1000, 400000);
};

void write_country_and_region(CsvWriter& writer, Random& random) {
  constexpr std::array kRegions = {"Africa", "Americas", "Asia", "Europe", "Oceania"};
  const int64_t country = random.draw_int(0, 39);
  writer.write_label("Country ", country, 2);
  writer.write_text(kRegions[country % kRegions.size()]);
}

void write_shipment(CsvWriter& writer, Random& random, int64_t id, const Scale& scale) {
  // Dates follow the load order; one shipment in 50 is reported up to 45 days late.
  const int64_t lateness = random.draw_int(0, 49) == 0 ? random.draw_int(1, 45) : 0;
  // Shipments after the initial load belong to the last days, which the reports still cover.
  const int64_t load_day =
      id <= scale.shipment_count ? (id - 1) * kDayCount / scale.shipment_count : kDayCount - 2;
  const int64_t day = std::max<int64_t>(0, load_day - lateness);
  const int64_t status = random.draw_int(0, 9) == 0 ? random.draw_int(2, 8) : 1;
  const bool is_delivered = status <= 4;
  const bool is_own_fleet = random.draw_int(0, 9) < 7;
  const int64_t distance = random.draw_int(5, 9000);
  const int64_t hours = 4 + distance / 90 + random.draw_int(0, 48);
  const auto grams = static_cast<int64_t>(100 * std::exp(random.draw_double() * 9));
  const int64_t charge = 450 + grams / 20 + distance * random.draw_int(1, 9);
  const int64_t sign = status == 8 ? -1 : 1;

  writer.write_int(id);
  writer.write_date(day);
  is_delivered ? writer.write_timestamp(day * 86400 + hours * 3600 + random.draw_int(0, 3599))
               : writer.write_null();
  writer.write_int(random.draw_zipf(scale.customer_count));
  writer.write_int(random.draw_zipf(scale.product_count));
  writer.write_int(random.draw_int(1, 600));
  writer.write_int(random.draw_zipf(40000));
  writer.write_int(random.draw_zipf(120));
  writer.write_int(random.draw_int(1, 24));
  is_own_fleet ? writer.write_int(random.draw_int(1, 20000)) : writer.write_null();
  is_own_fleet ? writer.write_int(random.draw_int(1, 30000)) : writer.write_null();
  writer.write_int(random.draw_zipf(12));
  writer.write_int(random.draw_int(1, 200));
  writer.write_int(status);
  writer.write_label("JL", random.draw_int(0, 99999999999999), 14);
  writer.write_text(random.draw_choice({"prepaid", "collect", "third party", "net 30", "net 60"}));
  writer.write_int(random.draw_zipf(40));
  writer.write_decimal(grams, 3);
  writer.write_int(distance);
  is_delivered ? writer.write_int(hours) : writer.write_null();
  writer.write_decimal(sign * charge, 2);
  writer.write_decimal(sign * charge * random.draw_int(4, 18) / 100, 2);
  writer.write_decimal(random.draw_int(0, 15), 2);
  writer.write_decimal(charge * random.draw_int(55, 95) / 100, 2);
}

struct Table {
  int64_t row_count;
  std::function<void(CsvWriter&, Random&, int64_t id)> write_row;
};

std::map<std::string_view, Table> define_tables(const Scale& scale) {
  std::map<std::string_view, Table> tables;
  tables["shipments"] = {scale.shipment_count, [scale](auto& writer, auto& random, int64_t id) {
                           write_shipment(writer, random, id, scale);
                         }};
  tables["claims"] = {
      scale.shipment_count / kShipmentsPerClaim, [scale](auto& writer, auto& random, int64_t id) {
        const int64_t shipment_id =
            std::max<int64_t>(1, id * kShipmentsPerClaim - random.draw_int(0, 199));
        writer.write_int(id);
        writer.write_int(shipment_id);
        writer.write_date((shipment_id - 1) * kDayCount / scale.shipment_count +
                          random.draw_int(1, 60));
        writer.write_text(
            random.draw_choice({"damaged", "lost", "late", "overbilled", "wrong address"}));
        writer.write_decimal(random.draw_int(500, 250000), 2);
      }};
  tables["calendar"] = {kCalendarDayCount, [](auto& writer, auto&, int64_t id) {
                          constexpr std::array kWeekdays = {"Sunday",    "Monday",   "Tuesday",
                                                            "Wednesday", "Thursday", "Friday",
                                                            "Saturday"};
                          const std::chrono::sys_days day = kFirstDate + std::chrono::days{id - 1};
                          const std::chrono::year_month_day date{day};
                          writer.write_date(id - 1);
                          writer.write_int(static_cast<int>(date.year()));
                          writer.write_int((static_cast<unsigned>(date.month()) + 2) / 3);
                          writer.write_int(static_cast<unsigned>(date.month()));
                          writer.write_text(kWeekdays[std::chrono::weekday{day}.c_encoding()]);
                        }};
  tables["customers"] = {scale.customer_count, [](auto& writer, auto& random, int64_t id) {
                           writer.write_int(id);
                           writer.write_label("Customer ", id, 9);
                           writer.write_text(random.draw_choice(
                               {"enterprise", "mid-market", "small", "public", "reseller"}));
                           writer.write_label("Industry ", random.draw_int(0, 24), 2);
                           writer.write_label("Country ", random.draw_int(0, 39), 2);
                         }};
  tables["products"] = {scale.product_count, [](auto& writer, auto& random, int64_t id) {
                          const int64_t brand = random.draw_int(0, 999);
                          writer.write_int(id);
                          writer.write_label("Product ", id, 7);
                          writer.write_label("Category ", brand / 40, 2);
                          writer.write_label("Brand ", brand, 3);
                          writer.write_bool(random.draw_int(0, 19) == 0);
                        }};
  tables["facilities"] = {600, [](auto& writer, auto& random, int64_t id) {
                            writer.write_int(id);
                            writer.write_label("Facility ", id, 3);
                            write_country_and_region(writer, random);
                          }};
  tables["destinations"] = {40000, [](auto& writer, auto& random, int64_t id) {
                              writer.write_int(id);
                              writer.write_label("P", random.draw_int(0, 999999), 6);
                              write_country_and_region(writer, random);
                            }};
  tables["carriers"] = {120, [](auto& writer, auto& random, int64_t id) {
                          writer.write_int(id);
                          writer.write_label("Carrier ", id, 3);
                          writer.write_text(random.draw_choice({"road", "rail", "air", "sea"}));
                        }};
  tables["services"] = {24, [](auto& writer, auto&, int64_t id) {
                          writer.write_int(id);
                          writer.write_label("Service ", id, 2);
                          writer.write_text(std::array{"express", "standard", "economy"}[id % 3]);
                          writer.write_int(72 + id % 3 * 24);
                        }};
  tables["vehicles"] = {
      20000, [](auto& writer, auto& random, int64_t id) {
        writer.write_int(id);
        writer.write_text(random.draw_choice({"diesel", "electric", "hybrid", "gas"}));
        writer.write_int(random.draw_int(2010, 2026));
      }};
  tables["drivers"] = {
      30000, [](auto& writer, auto& random, int64_t id) {
        writer.write_int(id);
        writer.write_label("Driver ", id, 5);
        writer.write_text(random.draw_choice({"employee", "contractor", "agency"}));
      }};
  tables["currencies"] = {
      12, [](auto& writer, auto& random, int64_t id) {
        writer.write_int(id);
        writer.write_text(std::array{"USD", "EUR", "GBP", "JPY", "CAD", "AUD", "CHF", "SEK", "PLN",
                                     "MXN", "SGD", "ZAR"}[id - 1]);
        writer.write_decimal(id == 1 ? 10000 : random.draw_int(60, 13500), 4);
      }};
  tables["cost_centers"] = {200, [](auto& writer, auto&, int64_t id) {
                              writer.write_int(id);
                              writer.write_label("Cost center ", id, 3);
                              writer.write_label("Division ", id % 8, 1);
                            }};
  tables["statuses"] = {
      8, [](auto& writer, auto&, int64_t id) {
        writer.write_int(id);
        writer.write_text(std::array{"delivered", "delivered late", "damaged", "returned",
                                     "in transit", "held", "lost", "refunded"}[id - 1]);
        writer.write_bool(id <= 5);
      }};
  return tables;
}

struct Options {
  std::string table_name;
  int64_t shipment_count = 0;
  int64_t part_index = 0;
  int64_t part_count = 1;
  uint64_t seed = 1;
  std::optional<std::pair<int64_t, int64_t>> id_range;
};

void write_table(const Options& options) {
  const auto tables = define_tables({options.shipment_count});
  const auto entry = tables.find(options.table_name);
  if (entry == tables.end()) throw CLI::ValidationError("unknown table " + options.table_name);
  if (options.part_index >= options.part_count) {
    throw CLI::ValidationError("part_index must be less than part_count");
  }
  if (options.id_range && options.table_name != "shipments") {
    throw CLI::ValidationError("--ids applies only to shipments");
  }
  const Table& table = entry->second;
  const uint64_t seed = options.seed * tables.size() + std::distance(tables.begin(), entry);
  const auto [first_id, last_id] = options.id_range.value_or(
      std::pair(table.row_count * options.part_index / options.part_count + 1,
                table.row_count * (options.part_index + 1) / options.part_count));
  CsvWriter writer;
  for (int64_t id = first_id; id <= last_id; ++id) {
    Random random(seed, id - 1);
    table.write_row(writer, random, id);
    writer.end_row();
  }
}

}  // namespace
}  // namespace jarrow

int main(int argument_count, char** arguments) {
  jarrow::Options options;
  CLI::App application("Writes one table of the Jarrow warehouse as CSV.");
  application.add_option("table", options.table_name)->required();
  application.add_option("shipment_count", options.shipment_count)
      ->required()
      ->check(CLI::PositiveNumber);
  application.add_option("part_index", options.part_index)->check(CLI::NonNegativeNumber);
  application.add_option("part_count", options.part_count)->check(CLI::PositiveNumber);
  application.add_option("seed", options.seed);
  application.add_option("--ids", options.id_range,
                         "First and last shipment_id, instead of a part");
  application.callback([&options] { jarrow::write_table(options); });
  CLI11_PARSE(application, argument_count, arguments);
}
