// Joins fields of type text to a line of COPY's text or CSV format, with its newline.

#include <array>

#include "common/serialization.h"
#include "execution/copy_format.h"
#include "execution/expression/kernel.h"

namespace mpp {
namespace {

class LineFormatter {
 public:
  explicit LineFormatter(CopyLineFormat line_format)
      : format_(std::move(line_format.format)),
        is_always_quoted_(std::move(line_format.is_always_quoted)) {
    const auto set_escape = [this](char byte, char escape) {
      escapes_[static_cast<uint8_t>(byte)] = escape;
    };
    set_escape(format_.delimiter, format_.delimiter);
    if (format_.is_csv) {
      for (const char byte : {format_.quote, '\n', '\r'}) set_escape(byte, byte);
      return;
    }
    constexpr std::string_view kBytes = "\\\b\f\n\r\t\v";
    constexpr std::string_view kLetters = "\\bfnrtv";
    for (size_t index = 0; index < kBytes.size(); ++index)
      set_escape(kBytes[index], kLetters[index]);
  }

  Vector operator()(Arguments fields) const {
    Vector lines = make_flat_vector(TypeId::kText, fields[0].row_count);
    const auto arena = std::make_shared<StringArena>();
    std::string line;
    for (uint32_t row = 0; row < lines.row_count; ++row) {
      line.clear();
      for (size_t index = 0; index < fields.size(); ++index) {
        const Vector& field = fields[index];
        const uint32_t position = field.layout == Layout::kConstant ? 0 : row;
        if (field.nulls && field.nulls[position] != 0) {
          line += format_.null_text;
        } else if (format_.is_csv) {
          append_csv_field(line, field.get_values<std::string_view>()[position], index);
        } else {
          append_text_field(line, field.get_values<std::string_view>()[position]);
        }
        line += format_.delimiter;
      }
      line.back() = '\n';
      lines.get_values<std::string_view>()[row] = arena->copy_string(line);
    }
    lines.string_owner = arena;
    return lines;
  }

 private:
  [[nodiscard]] char get_escape(char byte) const { return escapes_[static_cast<uint8_t>(byte)]; }

  [[nodiscard]] bool has_special_byte(std::string_view text) const {
    int escape_bits = 0;
    for (const char byte : text) escape_bits |= get_escape(byte);
    return escape_bits != 0;
  }

  void append_text_field(std::string& line, std::string_view text) const {
    if (!has_special_byte(text)) {
      line += text;
      return;
    }
    for (const char byte : text) {
      const char escape = get_escape(byte);
      if (escape != '\0') line += '\\';
      line += escape != '\0' ? escape : byte;
    }
  }

  void append_csv_field(std::string& line, std::string_view text, size_t index) const {
    const bool is_end_marker = is_always_quoted_.size() == 1 && text == "\\.";
    if (is_always_quoted_[index] == 0 && !is_end_marker && text != format_.null_text &&
        !has_special_byte(text)) {
      line += text;
      return;
    }
    line += format_.quote;
    for (const char byte : text) {
      if (byte == format_.quote || byte == format_.escape) line += format_.escape;
      line += byte;
    }
    line += format_.quote;
  }

  CopyFormat format_;
  std::vector<uint8_t> is_always_quoted_;
  // By byte: 0 if it is ordinary. In the text format, otherwise what follows the backslash.
  std::array<char, 256> escapes_{};
};

Kernel make_line_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const auto* bytes = std::get_if<std::string>(&call.value);
  if (bytes == nullptr) return nullptr;
  auto format = deserialize<CopyLineFormat>(*bytes);
  if (format.is_always_quoted.size() != call.arguments.size()) return nullptr;
  return LineFormatter(std::move(format));
}

}  // namespace

void register_copy_line_kernel(KernelRegistry& registry) {
  registry.add_factory({"copy_line"}, {ValueClass::kString},
                       {.is_expensive = false, .is_variadic = true}, make_line_kernel);
}

}  // namespace mpp
