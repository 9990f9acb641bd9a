#include "backup/s3_reply.h"

#include <expat.h>

#include <memory>
#include <utility>

#include "common/check.h"

namespace bulkhead::backup {
namespace {

constexpr std::size_t kMaxXmlPathLength = 256;

struct XmlElement {
  std::string path;  // As in "/Error/Code".
  std::string text;
};

struct XmlReader {
  XML_Parser parser = nullptr;
  XmlElement current;
  std::vector<XmlElement> elements;
};

// In the order of their end tags. Empty if `xml` is malformed.
std::vector<XmlElement> list_xml_elements(std::string_view xml) {
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate(nullptr), XML_ParserFree);
  BULKHEAD_CHECK(parser != nullptr);
  XmlReader reader{.parser = parser.get()};
  XML_SetUserData(parser.get(), &reader);
  XML_SetElementHandler(
      parser.get(),
      [](void* context, const char* name, const char**) {
        XmlReader& reader = *static_cast<XmlReader*>(context);
        reader.current = {reader.current.path + '/' + name, ""};
        if (reader.current.path.size() > kMaxXmlPathLength) XML_StopParser(reader.parser, false);
      },
      [](void* context, const char*) {
        XmlReader& reader = *static_cast<XmlReader*>(context);
        reader.elements.push_back(reader.current);
        reader.current = {reader.current.path.substr(0, reader.current.path.rfind('/')), ""};
      });
  XML_SetCharacterDataHandler(parser.get(), [](void* context, const char* text, int length) {
    static_cast<XmlReader*>(context)->current.text.append(text, length);
  });
  if (XML_Parse(parser.get(), xml.data(), static_cast<int>(xml.size()), true) != XML_STATUS_OK) {
    return {};
  }
  return std::move(reader.elements);
}

}  // namespace

Result<S3ListPage> parse_s3_list_page(std::string_view xml, std::string_view prefix) {
  S3ListPage page;
  std::string truncation;
  for (const auto& [path, text] : list_xml_elements(xml)) {
    if (path == "/ListBucketResult/IsTruncated") truncation = text;
    if (path == "/ListBucketResult/NextContinuationToken") page.continuation_token = text;
    if (path != "/ListBucketResult/Contents/Key" &&
        path != "/ListBucketResult/CommonPrefixes/Prefix")
      continue;
    if (!text.starts_with(prefix)) {
      return make_error(StatusCode::kInternal, "the listing of {:?} has the key {:?}", prefix,
                        text);
    }
    std::string name = text.substr(prefix.size());
    if (name.ends_with('/')) name.pop_back();
    if (!name.empty()) page.names.push_back(std::move(name));
  }
  // An incomplete listing could make a deletion remove data that another backup uses.
  if (truncation == "false") {
    page.continuation_token.clear();
  } else if (truncation != "true" || page.continuation_token.empty()) {
    return make_error(StatusCode::kInternal,
                      "the listing of {:?} is not a valid reply to ListObjectsV2", prefix);
  }
  return page;
}

S3Error parse_s3_error(std::string_view xml) {
  S3Error error;
  for (const auto& [path, text] : list_xml_elements(xml)) {
    if (path == "/Error/Code") error.code = text;
    if (path == "/Error/Message") error.message = text;
  }
  return error;
}

}  // namespace bulkhead::backup
