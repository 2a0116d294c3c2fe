package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an earlier release stored is read, even where a new definition would be refused. */
class StoredDefinitionsTest {
  @Test
  void lenientMayHaveACapital() {
    String body = synonyms("'rn, nurse'", "'lenient':'False'");
    assertThat(stored(body).problem()).isNull();
    assertThat(Definitions.defineRestored(bytes(body))).contains("\"lenient\":\"false\"");
  }

  @ParameterizedTest
  @CsvSource({"ppd MMM yyyy|| yyyy-MM-dd,' 2 Jan 1970'", "8yyyy/MM/dd,81970/01/02"})
  void aDateKeepsTheMeaningThatItHad(String format, String nullValue) {
    Schema schema = stored(dated(format, nullValue));
    assertThat(((FieldType.Date) schema.field("at").type()).format().parse(nullValue))
        .isEqualTo(86_400_000);
    assertThat(schema.check(bytes("{'at':null}")).analysis()).isNotEmpty();
    assertThatThrownBy(() -> Schema.define(bytes(dated(format, nullValue))))
        .hasMessageContaining("null_value");
  }

  @Test
  void aNullValueThatNoLongerFitsRefusesOnlyNulls() {
    String body = dated("yyyy-MM-dd HH:mm z", "1970-01-01 12:00 IST");
    Schema schema = Schema.parse(Definitions.defineRestored(bytes(body)));
    assertThat(schema.flaws()).isNotEmpty();
    assertThatThrownBy(() -> schema.check(bytes("{'at':null}"))).hasMessageContaining("IST");
    var added = schema.check(bytes("{'at':'2020-01-01 12:00 UTC','pay':1}")).newFields();
    assertThat(Schema.parse(schema.changed().withMappings(added, 2)).has("pay")).isTrue();

    var unfit =
        StrictJson.object(bytes("{'properties':{'n':{'type':'long','null_value':'x'}}}"), "");
    assertThatThrownBy(() -> schema.changed().withMappings(unfit, 2))
        .hasMessageContaining("mapping of n");
  }

  @Test
  void aliasesMayAddUpToMoreThanARequestHolds() {
    Schema schema =
        stored("{'mappings':{},'aliases':{'a':{},'a':{'x':[" + "1,".repeat(500_000) + "1]}}}");
    assertThat(schema.problem()).isNull();
    assertThat(schema.aliasOptions("a").get("x")).hasSize(500_001);
  }

  @Test
  void aMistakeIsFoundInAnalyzersThatAreBuiltOnlyAtTheirFirstUse() {
    String rule = IntStream.range(0, 1000).mapToObj(n -> "w" + n).collect(joining(",", "'", "'"));
    assertThat(stored(synonyms(rule, "'expand':true")).problem()).isNull();
    assertThat(stored(synonyms(rule, "'shrink':true")).problem()).contains("shrink");
  }

  @Test
  void aliasesTakeNoMoreThanTheirTextUntilTheyAreRead() throws IOException {
    SmallHeap.assertRuns(96, ManyVersions.class);
  }

  static final class ManyVersions {
    private ManyVersions() {}

    public static void main(String[] args) {
      String aliases =
          "{'a':{'filter':{'terms':{'employer':[" + "'e',".repeat(100_000) + "'e']}}}}";
      var versions = new ArrayList<Schema>();
      for (int i = 0; i < 40; i++) {
        versions.add(stored("{'mappings':{'_meta':{'v':" + i + "}},'aliases':" + aliases + "}"));
      }
      assertThat(versions.getFirst().aliasNames()).containsExactly("a");
    }
  }

  private static String synonyms(String rule, String option) {
    return "{'mappings':{},'settings':{'analysis':{'filter':{'same':{'type':'synonym','synonyms':[%s],%s}}}}}"
        .formatted(rule, option);
  }

  private static String dated(String format, String nullValue) {
    return "{'settings':{},'mappings':{'properties':{'at':{'type':'date','format':'%s','null_value':'%s'}}}}"
        .formatted(format, nullValue);
  }

  private static Schema stored(String body) {
    return Schema.parse(("{'format':1," + body.substring(1)).replace('\'', '"'));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
