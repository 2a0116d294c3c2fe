package io.evenkeel.rest.limits;

import static io.evenkeel.rest.limits.Repeated.list;
import static io.evenkeel.rest.limits.Repeated.words;
import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Listings at the documented limits, for each field type and token filter. */
final class HardListings {
  /** An index's definition, and values for its field {@code f}. */
  record Case(String definition, List<String> values) {}

  private static final String PLAIN_FILTERS =
      """
      lowercase uppercase trim german_normalization arabic_normalization cjk_width decimal_digit
      hindi_normalization indic_normalization scandinavian_folding scandinavian_normalization
      elision flatten_graph unique stop stemmer snowball porter_stem kstem length keyword_repeat
      apostrophe reverse remove_duplicates""";

  private static final Map<String, String> FILTER_OPTIONS =
      Map.ofEntries(
          entry("asciifolding", "'preserve_original':true"),
          entry("pattern_replace", "'pattern':'a','replacement':'aaaa'"),
          entry("edge_ngram", "'min_gram':1,'max_gram':64"),
          entry("ngram", "'min_gram':63,'max_gram':64"),
          entry("shingle", "'max_shingle_size':4"),
          entry("cjk_bigram", "'output_unigrams':true"),
          entry("word_delimiter", "'preserve_original':true,'catenate_all':true"),
          entry("word_delimiter_graph", "'preserve_original':true,'catenate_all':true"),
          entry(
              "dictionary_decompounder",
              "'max_subword_size':23,'word_list':"
                  + IntStream.range(2, 24).mapToObj(n -> "'" + "a".repeat(n) + "'").toList()),
          entry("synonym", "'synonyms':['a => a a, a b']"),
          entry("synonym_graph", "'synonyms':['a => a a, a b']"),
          entry("keyword_marker", "'keywords':['a']"),
          entry("stemmer_override", "'rules':['a => " + "b".repeat(30_000) + "']"));

  private static final List<String> TEXTS =
      List.of(
          "'" + "a".repeat(21_000) + "'",
          "'" + "é-".repeat(10_000) + "'",
          "'" + words(2_000, "a é#") + "'");

  private HardListings() {}

  static SortedMap<String, Case> all() {
    var all = new TreeMap<String, Case>();
    PLAIN_FILTERS
        .lines()
        .flatMap(line -> List.of(line.split(" ")).stream())
        .forEach(type -> all.put("filter " + type, filter("'" + type + "'")));
    FILTER_OPTIONS.forEach(
        (type, options) -> all.put("filter " + type, filter("'" + type + "'," + options)));

    String digits = "[" + list(490_000, "1") + "]";
    for (String type :
        List.of("byte", "short", "integer", "long", "float", "double", "half_float", "date")) {
      all.put("field " + type, field("'" + type + "'", digits));
    }
    for (String ends : List.of("integer", "long", "float", "double", "date")) {
      all.put(
          "field " + ends + "_range",
          field("'" + ends + "_range'", "[" + list(10_000, "{'gt':1}") + "]"));
    }
    all.put("field ip", field("'ip'", "[" + list(160_000, "'::1'") + "]"));
    all.put(
        "field search_as_you_type",
        field("'search_as_you_type','max_shingle_size':4", "'" + words(50_000, "a#") + "'"));
    all.put("field scaled_float", field("'scaled_float','scaling_factor':10", digits));
    all.put("field text", field("'text'", "'" + words(250_000, "w#") + "'"));
    all.put("field keyword", field("'keyword'", "[" + list(200_000, "'#'") + "]"));
    all.put("field boolean", field("'boolean'", "[" + list(400_000, "true") + "]"));
    all.put("field geo_point", field("'geo_point'", "[" + list(120_000, "[1,0.#]") + "]"));
    all.put("field rank_feature", field("'rank_feature'", "0." + "1".repeat(90)));
    all.put(
        "field knn_vector", field("'knn_vector','dimension':2048", "[" + list(2048, "#") + "]"));
    all.put(
        "field completion",
        field("'completion'", "[" + list(10_000, "'" + "a ".repeat(20) + "#'") + "]"));
    all.put(
        "field object", field("'object'", "{" + list(990, "'n#':[" + list(490, "1") + "]") + "}"));
    all.put(
        "field nested",
        field("'nested'", "[" + list(950, "{'n#':1}") + "," + list(9000, "{}") + "]"));
    return all;
  }

  private static Case field(String type, String value) {
    return new Case("{'mappings':{'properties':{'f':{'type':" + type + "}}}}", List.of(value));
  }

  private static Case filter(String type) {
    return new Case(
        """
        {'settings':{'analysis':{'filter':{'it':{'type':%s}},
          'tokenizer':{'spaces':{'type':'pattern','pattern':' '}},
          'analyzer':{'default':{'tokenizer':'spaces','filter':[%s]}}}},
         'mappings':{'properties':{'f':{'type':'text'}}}}
        """
            .formatted(type, list(50, "'it'")),
        TEXTS);
  }
}
