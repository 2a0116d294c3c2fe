package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTest {
  private static final Schema JOBS =
      define(
          """
          {'mappings':{'properties':{'title':{'type':'text'},'body':{'type':'text'},
            'whole':{'type':'text','analyzer':'keyword'},'city':{'type':'keyword'},
            'salary':{'type':'integer'},'rate':{'type':'float','coerce':false},
            'remote':{'type':'boolean'},'posted':{'type':'date'},'place':{'type':'geo_point'},
            'employer':{'dynamic':'strict','properties':{'name':{'type':'text'}}}}}}
          """);

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  private static JsonNode json(String json) {
    return StrictJson.object(bytes(json), "test");
  }

  private static Schema define(String body) {
    return Schema.parse(Schema.define(bytes(body)));
  }

  private static void assertRefused(Runnable action, String cause) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(400));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'salary':'lots'}                | field [salary] of type [integer]
          {'salary':3000000000}            | out of range
          {'salary':1e-999999999}          | not a number
          {'rate':'1.5'}                   | coerce
          {'rate':1e39}                    | out of range
          {'remote':'yes'}                 | only [true] or [false]
          {'posted':'2026-02-30'}          | failed to parse date
          {'place':{'lat':91,'lon':0}}     | latitude
          {'place':'NaN,0'}                | latitude
          {'title':{'a':1}}                | field [title]
          {'title.a':1}                    | field [title]
          {'employer':'Acme'}              | concrete value
          {'employer':{'size':1}}          | [size] within [employer]
          {'_id':'1'}                      | metadata field
          {'_ek_role':'1'}                 | metadata field
          {'a..b':1}                       | empty
          {'fresh':[1,'one']}              | cannot be changed
          {'fresh':99999999999999999999}   | out of range
          {'title':'a','title':'b'}        | Duplicate
          {'title':'a'} x                  | failed to parse
          ['title']                        | JSON object
          """)
  void refusesABadListingAndNamesTheCause(String listing, String cause) {
    assertRefused(() -> JOBS.check(bytes(listing)), cause);
  }

  @Test
  void refusesWhatLuceneCouldNotIndexOrAResponseCouldNotHold() {
    assertRefused(() -> JOBS.check(bytes("{'city':'" + "é".repeat(17_000) + "'}")), "immense");
    assertRefused(() -> JOBS.check(bytes("{'whole':'" + "a".repeat(33_000) + "'}")), "immense");
    assertRefused(() -> JOBS.check("{}".getBytes(UTF_16LE)), "failed to parse");
    assertRefused(() -> JOBS.check(bytes("\ufeff{}")), "failed to parse");
  }

  @Test
  void limitsTheNumberAndDepthOfFields() {
    String wide =
        IntStream.range(0, 1000)
            .mapToObj(i -> "'f" + i + "':1")
            .collect(Collectors.joining(",", "{", "}"));
    assertRefused(() -> JOBS.check(bytes(wide)), "total fields [1000]");
    assertRefused(() -> JOBS.check(bytes("{'" + "a.".repeat(5000) + "a':1}")), "depth [20]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'mappings':{'properties':{'a':{'type':'join'}}}}                     | [join]
          {'mappings':{'properties':{'a':{'type':'text','term_vector':'all'}}}} | [term_vector]
          {'mappings':{'properties':{'a':{'type':'text','analyzer':'absent'}}}} | [absent]
          {'mappings':{'properties':{'a':{'type':'text','copy_to':'b'}}}}       | [b]
          {'mappings':{'properties':{'a':{'type':'date','format':'week'}}}}     | [week]
          {'mappings':{'properties':{'a':{'type':'long','null_value':'x'}}}}    | not a number
          {'mappings':{'dynamic_date_formats':[]}}                                 | [dynamic_date_formats]
          {'settings':{'index':{'default_pipeline':'tidy' }}}                   | [index.default_pipeline]
          {'settings':{'analysis':{'filter':{'f':{'type':'phonetic'}}}}}         | [phonetic]
          {'settings':{'analysis':{'normalizer':{'n':{'filter':'kstem'}}}}}     | [kstem]
          {'settings':{'analysis.char_filter.c':{'type':'pattern_replace','pattern':'a','replacement':'$1'}}} | No group 1
          {'aliases':{'jobs':{}}}                                               | [jobs]
          """)
  void refusesADefinitionThatItCannotHonour(String body, String cause) {
    assertRefused(() -> define(body), cause);
  }

  @Test
  void refusesADefinitionOfAnUnknownFormat() {
    assertThat(Schema.parse("{\"format\":2}").problem()).contains("format [2]");
  }

  @Test
  void infersTheMappingsThatOpenSearchDoes() {
    Schema empty = define("");
    byte[] listing =
        bytes("{'a.b':3,'c':[1.5],'d':'2020-01','e':'2020','f':true,'g':{},'h':null,'i':[]}");

    Schema grown = Schema.parse(empty.changed().withMappings(empty.check(listing).newFields(), 1));

    assertThat(grown.mappings())
        .isEqualTo(
            json(
                """
                {'properties':{'a':{'properties':{'b':{'type':'long'}}},'c':{'type':'float'},
                  'd':{'type':'date'},'f':{'type':'boolean'},'g':{'type':'object'},
                  'e':{'type':'text','fields':{'keyword':{'type':'keyword','ignore_above':256}}}}}
                """));
    assertThat(grown.check(listing).newFields()).isNull();
  }

  @Test
  void aListingIndexesTheSameAfterFieldsAreAdded() {
    Schema first = define("{'mappings':{'dynamic':false,'properties':{'a':{'type':'text'}}}}");
    byte[] listing = bytes("{'a':'x','b':'not a number','c':1}");
    JsonNode more =
        json(
            "{'properties':{'a':{'type':'text','fields':{'n':{'type':'long'}}},'b':{'type':'long'},'c.d':{'type':'long'}}}");
    Schema second = Schema.parse(first.changed().withMappings(more, 2));

    assertThat(second.analyse(listing, 1).tokens())
        .extracting(FieldTokens::field)
        .containsExactly("a");
    assertThat(second.sources().wordHashes(listing, 1)).isEqualTo(first.check(listing).words());
    assertThat(
            Schema.parse(second.changed().withMappings(more, 3))
                .analyse(bytes("{'b':1}"), 2)
                .numbers())
        .hasSize(1);
  }

  @Test
  void onlySettingsThatChangeNothingCanBeUpdated() {
    Schema first = define("{'settings':{'refresh_interval':'1s'}}");
    String second =
        first
            .changed()
            .withSettings(json("{'index':{'refresh_interval':null,'number_of_replicas':2}}"));

    assertThat(Schema.parse(second).settings()).isEqualTo(json("{'number_of_replicas':'2'}"));
    assertRefused(
        () -> first.changed().withSettings(json("{'analysis.analyzer.a.type':'simple'}")),
        "cannot change");
  }

  @Test
  void aMappedFieldCannotChange() {
    assertRefused(
        () -> JOBS.changed().withMappings(json("{'properties':{'city':{'type':'text'}}}"), 2),
        "[keyword] to [text]");
    assertRefused(
        () ->
            JOBS.changed()
                .withMappings(
                    json("{'properties':{'title':{'type':'text','analyzer':'jobs'}}}"), 2),
        "[analyzer]");
  }

  @Test
  void placementWordsAreDistinctTermsAndKeywordValues() {
    byte[] listing =
        bytes("{'title':'Night nurse','body':'nurse, NURSE, café','city':'Austin','remote':true}");
    List<String> words = new ArrayList<>();
    PlacementWords found = JOBS.analyse(listing, 0).words(0);
    for (int i = 0; i < found.hashes().length; i++) {
      words.add(new String(found.spelling(i), UTF_8));
    }

    assertThat(words).containsExactlyInAnyOrder("night", "nurse", "café", "city=Austin");
    assertThat(JOBS.check(listing).words())
        .isEqualTo(found.hashes())
        .isEqualTo(words.stream().mapToLong(JOBS::keyOf).toArray());
  }

  @Test
  void theChecksAnalysisIsWhatAMemberWouldFindInTheSource() {
    byte[] listing =
        bytes(
            "{'title':['a b a','c'],'body':'%s','city':['X','Y','X'],'remote':true}"
                .formatted("é".repeat(200)));
    byte[] analysis = JOBS.check(listing).analysis();

    assertThat(JOBS.analyse(bytes("not read"), 0, analysis))
        .usingRecursiveComparison()
        .isEqualTo(JOBS.analyse(listing, 0));
  }

  @Test
  void aDateMayHaveTheSpacesThatItsFormatHas() {
    String stored =
        """
        {'format':1,'settings':{},'mappings':{'properties':{'tidy':{'type':'date','format':'yyyy MM'},
        'd':{'type':'date','format':'yyyy || MM/yyyy','null_value':'2020 '}}}}
        """;
    Schema schema = Schema.parse(json(stored).toString());

    assertThat(schema.check(bytes("{'d':['2026','2026 ',' 03/2026']}")).newFields()).isNull();
    assertRefused(() -> schema.check(bytes("{'tidy':'2026 03 '}")), "failed to parse");
  }

  @Test
  void aKeyThatEndsInADotMapsTheFieldWithoutIt() {
    assertThat(JOBS.check(bytes("{'No.':1,'Dept.':[{'Tel..':2}],'a.b.':3}")).newFields())
        .isEqualTo(JOBS.check(bytes("{'No':1,'Dept':{'Tel':2},'a':{'b':3}}")).newFields())
        .isNotNull();
    for (String listing :
        List.of("{'.':1}", "{'a':{'..':{}}}", "{'a':{'':1}}", "{'a..b':1}", "{'.a':1}")) {
      assertRefused(() -> JOBS.check(bytes(listing)), "a field name cannot be empty");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          'filter':['a','b']  | 'filter':{'a':{'type':'stop','stopwords':'job,post'},'b':{'type':'synonym','synonyms':['job, role','rn => nurse']}}
          'filter':['a','stop','b'] | 'filter':{'a':{'type':'synonym','synonyms':['it => tech']},'b':{'type':'synonym','synonyms':['it, rn => nurse']}}
          'filter':'a,b'      | 'filter':{'a,b':{'type':'synonym','synonyms':'rn, lpn => nurse'}}
          'char_filter':['a'] | 'char_filter':{'a':{'type':'mapping','mappings':'rn => nurse,x'}},'tokenizer':{'standard':{'type':'pattern','pattern':',x'}}
          """)
  void storedAnalysisThatWouldNowBeRefusedStillOpens(String chain, String parts) {
    String body =
        """
        'settings':{'analysis':{'analyzer':{'default':{'tokenizer':'standard',%s}},%s}},
        'mappings':{'properties':{'t':{'type':'text'}}}}
        """
            .formatted(chain, parts);
    assertRefused(() -> define("{" + body), "[");

    String stored = json("{'format':1," + body).toString();
    for (String definition : List.of(stored, Definitions.defineRestored(bytes("{" + body)))) {
      Schema schema = Schema.parse(definition);
      assertThat(schema.sources().wordHashes(bytes("{'t':'rn'}"), 0))
          .containsExactly(schema.keyOf("nurse"));
    }
  }

  @Test
  void anAnalysisFarLargerThanItsSourceIsNotSent() {
    Schema schema =
        define(
            """
            {'settings':{'analysis':{'analyzer':{'grams':{'tokenizer':'grams'}},
              'tokenizer':{'grams':{'type':'ngram','min_gram':7,'max_gram':8}}}},
             'mappings':{'properties':{'t':{'type':'text','analyzer':'grams'}}}}\
            """);
    String text = IntStream.range(0, 500).mapToObj(Integer::toString).collect(joining());
    byte[] listing = bytes("{'t':'" + text + "'}");
    byte[] analysis = schema.check(listing).analysis();

    assertThat(analysis).isEmpty();
    assertThat(schema.analyse(listing, 0, analysis).tokens().getFirst().size()).isGreaterThan(2000);
  }

  @Test
  void aStoredListingIsIndexedWithoutAValueThatWouldNowBeRefused() {
    Schema schema =
        define(
            "{'mappings':{'properties':{'a':{'type':'text'},'d':{'type':'date','format':'HH:mm z'}}}}");
    byte[] listing = bytes("{'d':'12:00 IST','a':'nurse'}");

    assertRefused(() -> schema.check(listing), "failed to parse date");

    assertThat(schema.sources().wordHashes(listing, 0)).containsExactly(schema.keyOf("nurse"));
  }
}
