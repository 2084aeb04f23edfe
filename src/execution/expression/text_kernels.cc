// Functions that build strings: digests, padding, and joining and splitting by a separator.

#include <absl/strings/str_split.h>
#include <endian.h>
#include <openssl/evp.h>

#include "execution/expression/kernel.h"
#include "execution/expression/stored_values.h"
#include "execution/expression/utf8.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

using enum ValueClass;
using Text = std::string_view;

constexpr KernelTraits kOpaqueAndTotal{.can_raise_error = false, .accepts_opaque = true};

KernelFactory make_digest_factory(const char* algorithm) {
  return [=](const Expression& call, const SessionSettings&) -> Kernel {
    const std::shared_ptr<EVP_MD> digest(EVP_MD_fetch(nullptr, algorithm, nullptr), EVP_MD_free);
    const std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    if (!digest || !context) return nullptr;
    return [=, type_id = call.type.id](Arguments arguments) {
      return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
        const Text input = get_argument<Text>(arguments[0], row);
        count_steps(input.size());
        unsigned char bytes[EVP_MAX_MD_SIZE];
        unsigned int size = 0;
        if (EVP_DigestInit_ex2(context.get(), digest.get(), nullptr) != 1 ||
            EVP_DigestUpdate(context.get(), input.data(), input.size()) != 1 ||
            EVP_DigestFinal_ex(context.get(), bytes, &size) != 1)
          throw_error(sqlstate::kInternalError, "could not compute {} hash", algorithm);
        if (type_id != TypeId::kText)
          return builder.append_string({reinterpret_cast<char*>(bytes), size});
        char digits[2 * EVP_MAX_MD_SIZE];
        for (size_t index = 0; index < size_t{2} * size; ++index)
          digits[index] = "0123456789abcdef"[bytes[index / 2] >> (index % 2 == 0 ? 4 : 0) & 0xF];
        builder.append_string({digits, size_t{2} * size});
      });
    };
  };
}

KernelFactory make_padding_factory(bool pads_start) {
  return [=](const Expression& call, const SessionSettings&) -> Kernel {
    // A longer result could exceed the memory of a batch.
    const auto* max_length = get_constant<int64_t>(call.arguments[1]);
    if (max_length == nullptr || *max_length > 4096) return nullptr;
    return make_row_kernel(TypeId::kText, [=](Text text, int64_t length, Text fill) {
      text = take_characters(text, length);
      std::string result(pads_start ? "" : text);
      int64_t count = fill.empty() ? 0 : length - count_characters(text);
      if (fill.size() == 1 && count > 0) result.append(std::exchange(count, 0), fill[0]);
      for (; count > 0; count -= count_characters(fill)) result += take_characters(fill, count);
      if (pads_start) result += text;
      return result;
    });
  };
}

Text take_character(Text& text) {
  const Text character = take_characters(text, 1);
  text.remove_prefix(character.size());
  return character;
}

Kernel make_translation_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const auto* from = get_constant<std::string>(call.arguments[1]);
  const auto* to = get_constant<std::string>(call.arguments[2]);
  // With ASCII characters only, bytes can be replaced, and the result is no longer than the input.
  if (from == nullptr || to == nullptr || count_characters(*from + *to) != std::ssize(*from + *to))
    return nullptr;
  // 0 deletes the byte.
  std::array<char, 256> replacements{};
  for (size_t byte = 0; byte < replacements.size(); ++byte) {
    const size_t index = from->find(static_cast<char>(byte));
    replacements[byte] = index == Text::npos  ? static_cast<char>(byte)
                         : index < to->size() ? (*to)[index]
                                              : '\0';
  }
  return make_row_kernel(TypeId::kText, [=](Text text) {
    std::string result(text);
    size_t size = 0;
    for (const char byte : text)
      size += (result[size] = replacements[static_cast<uint8_t>(byte)]) != 0 ? 1 : 0;
    result.resize(size);
    return result;
  });
}

Vector join_arguments(TypeId type_id, Arguments arguments) {
  std::string text;
  return build_rows(type_id, arguments.first(1), [&](VectorBuilder& builder, uint32_t row) {
    text.clear();
    bool is_first = true;
    for (const Vector& argument : arguments.subspan(1)) {
      if (argument.nulls && argument.is_null(row)) continue;
      if (!std::exchange(is_first, false)) text += get_argument<Text>(arguments[0], row);
      text += get_argument<Text>(argument, row);
      if (text.size() >= get_max_value_bytes(SIZE_MAX)) {
        throw_error(sqlstate::kProgramLimitExceeded,
                    "string buffer exceeds maximum allowed length ({} bytes)",
                    get_max_value_bytes(SIZE_MAX));
      }
    }
    builder.append_string(text);
  });
}

Vector build_data_rows(TypeId type_id, Arguments fields) {
  VectorBuilder builder(type_id);
  fmt::memory_buffer message;
  const auto append_integer = [&](auto big_endian) {
    message.append(std::bit_cast<std::array<char, sizeof big_endian>>(big_endian));
  };
  for (uint32_t row = 0; row < fields[0].row_count; ++row) {
    message.clear();
    append_integer(htobe16(fields.size()));
    for (const Vector& field : fields) {
      const bool is_null = field.nulls && field.is_null(row);
      const Text text = is_null ? Text() : get_argument<Text>(field, row);
      append_integer(htobe32(is_null ? UINT32_MAX : text.size()));
      message.append(text);
    }
    builder.append_string({message.data(), message.size()});
  }
  return builder.finish();
}

Kernel make_splitting_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  // The function is not strict in its separator.
  const auto* separator = get_constant<std::string>(call.arguments[1]);
  if (separator == nullptr || separator->empty() || separator->size() > 16) return nullptr;
  return make_row_kernel(call.type.id, [](Text text, Text delimiter) {
    count_steps(text.size());
    return build_text_array(text.empty() ? std::vector<Text>() : absl::StrSplit(text, delimiter));
  });
}

}  // namespace

void register_text_kernels(KernelRegistry& registry) {
  registry.add_factory({"md5_text", "md5_bytea"}, {kString}, kOpaqueAndTotal,
                       make_digest_factory("MD5"));
  registry.add_factory({"sha256_bytea"}, {kString}, kOpaqueAndTotal, make_digest_factory("SHA256"));
  registry.add_factory({"lpad"}, {kString, kInteger, kString}, kExpensiveAndTotal,
                       make_padding_factory(true));
  registry.add_factory({"rpad"}, {kString, kInteger, kString}, kExpensiveAndTotal,
                       make_padding_factory(false));
  registry.add_factory({"translate"}, {kString, kString, kString}, kExpensiveAndTotal,
                       make_translation_kernel);
  registry.add_vector_function({"text_concat_ws"}, {kString, kString}, {.is_variadic = true},
                               join_arguments);
  registry.add_vector_function({kDataRowFunction}, {kString},
                               {.is_expensive = false, .is_variadic = true}, build_data_rows);
  registry.add_factory({"text_to_array"}, {kString, kString}, {.accepts_opaque = true},
                       make_splitting_kernel);
  registry.add_row_function({"text_reverse"}, kExpensiveAndTotal, [](Text text) {
    std::string result(text.size(), '\0');
    while (!text.empty()) {
      const Text character = take_character(text);
      std::ranges::copy(character, &result[text.size()]);
    }
    return result;
  });
}

}  // namespace mpp
