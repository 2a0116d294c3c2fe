package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InferenceTest {
  @TempDir Path folder;

  @Test
  void eachFieldGetsTheTypeThatAllItsValuesFit() throws IOException {
    var sample =
        Sample.read(
            folder,
            """
            {"job_id":"17","room":"007","hours":{"from":"10","to":"12.5"},"remote":"TRUE","tags":["a b"],\
            "at":{"lat":40.7,"lon":-74},"on":{"type":"Point","coordinates":[-74,40.7]},\
            "posted":"21-JUL-2026","text":"%s","big":"123456789012345678901","none":null}
            {"job_id":"18","room":"12","hours":{"from":11,"to":13},"remote":false,"posted":"","salary":5}
            """
                .formatted("word ".repeat(60)));

    assertThat(sample.types())
        .containsExactly(
            entry("job_id", "keyword"),
            entry("room", "keyword"),
            entry("hours.from", "long"),
            entry("hours.to", "double"),
            entry("remote", "boolean"),
            entry("tags", "text+keyword"),
            entry("at", "geo_point"),
            entry("on", "geo_point"),
            entry("posted", "date"),
            entry("text", "text"),
            entry("big", "keyword"),
            entry("salary", "double"));
    assertThat(sample.rows().getFirst())
        .contains("'room':'007','hours':{'from':10,'to':12.5},'remote':true", "'2026-07-21'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2026-05-22T00:00:00.000         | 2026-05-22T00:00:00.000
          2014-03-12T07:00:00Z            | 2014-03-12T07:00:00Z
          2014-03-12 07:00:00+0530        | 2014-03-12T07:00:00+05:30
          2014-03-12 07:00:00.25+02       | 2014-03-12T07:00:00.25+02:00
          2014-03-12 07:00:00 UTC         | 2014-03-12T07:00:00Z
          Wed, 12 Mar 2014 07:00:00 GMT   | 2014-03-12T07:00:00Z
          2014-03-12 07:00:00-05:00       | 2014-03-12T07:00:00-05:00
          Wed, 12 Mar 2014 07:00 -0500    | 2014-03-12T07:00:00-05:00
          2014-03-12T07:00-05:00          | 2014-03-12T07:00-05:00
          21-JUL-2026                     | 2026-07-21
          2024/01/31                      | 2024-01-31
          31.01.2024 18:30                | 2024-01-31T18:30:00
          1/31/2024 6:30:00 PM            | 2024-01-31T18:30:00
          January 31, 2024                | 2024-01-31
          31 Jan 2024                     | 2024-01-31
          Thu, 05 Mar 2026 09:30:00 EST   | 2026-03-05T09:30:00-05:00
          Fri, 03 Jul 2026 09:30:00 EDT   | 2026-07-03T09:30:00-04:00
          Sun, 01 Nov 2026 01:30:00 EDT   | 2026-11-01T01:30:00-04:00
          Sun, 01 Nov 2026 01:30:00 EST   | 2026-11-01T01:30:00-05:00
          Fri, 03 Jul 2026 09:30 MST      | 2026-07-03T09:30:00-07:00
          3 July 2026 09:30 BST           | 2026-07-03T09:30:00+01:00
          31.07.2026 09:30 CEST           | 2026-07-31T09:30:00+02:00
          2026-03-05 09:30:00 CET         | 2026-03-05T09:30:00+01:00
          2026-03-05T09:30:00 Asia/Tokyo  | 2026-03-05T09:30:00+09:00
          2026-03-05 09:30 UTC+5:30       | 2026-03-05T09:30:00+05:30
          Thu Mar  5 09:30:00 PST 2026    | 2026-03-05T09:30:00-08:00
          Thu Mar 05 09:30:00 +0100 2026  | 2026-03-05T09:30:00+01:00
          Thursday, March 5th, 2026       | 2026-03-05
          Sept. 5, 2026 at 9:30pm ET      | 2026-09-05T21:30:00-04:00
          3/25/2026, 9:30:00 AM UTC       | 2026-03-25T09:30:00Z
          2026-03-05T09:30:00+01:00[Europe/Paris] | 2026-03-05T09:30:00+01:00
          Thu, 5 Mar 2026 09:30:00 -0800 (PST) | 2026-03-05T09:30:00-08:00
          5 March 2026 09:30 Pacific Standard Time | 2026-03-05T09:30:00-08:00
          Thu Mar 05 2026 09:30:00 GMT+0100 (Central European Standard Time) | 2026-03-05T09:30:00+01:00
          """)
  void datesAreRespelledAsIso(String spelled, String iso) throws IOException {
    var sample = Sample.read(folder, "{\"posted\":\"" + spelled + "\"}");

    assertThat(sample.types()).containsExactly(entry("posted", "date"));
    assertThat(sample.rows()).containsExactly("1: {'posted':'" + iso + "'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "15.03.2026 08:00-16:00",
        "15.03.2026 8:00-12",
        "2026-03-15 22:00-06:00",
        "March 15, 2026 08:00 -11:30",
        "2026-03-15T08:00-16:00",
        "2026-03-15T08:00-12:00",
        "2026-03-15T22:00-06:00",
        "2026-03-15 06:00:00-11:00",
        "15.03.2026 22:00:00-06:00",
        "2026-03-15 08:00:00-12:00",
        "2026-03-15 06:00:00-11:00 (early)",
        "Mon 16.03.2026 06:00:00-11:00 Uhr",
        "Monday, March 16, 2026 08:00 -1600",
        "2026-03-15 08:00:00-16:00"
      })
  void aSpanOfHoursStaysText(String shift) throws IOException {
    var sample = Sample.read(folder, "{\"shift\":\"" + shift + "\"}");

    assertThat(sample.types()).containsExactly(entry("shift", "text+keyword"));
    assertThat(sample.rows()).containsExactly("1: {'shift':'" + shift + "'}");
  }

  @Test
  void whatMayBeHoursHasAZoneOnlyIfAnotherValueOrTheUserSaysSo() throws IOException {
    String shift = "a,2026-03-15 06:00:00-11:00\n";
    String file = "title,closes\n" + shift + "b,2026-03-16\nc,2026-03-17 07:00:00-05:00\n";

    var unsettled = Sample.read(folder, file);
    assertThat(unsettled.types()).containsEntry("closes", "text+keyword");
    assertThat(unsettled.shown())
        .contains("'2026-03-15 06:00:00-11:00' on line 2", "--type closes=date");
    assertThat(Sample.read(folder, file + "d,2026-03-18 09:12:47-11:00\n").types())
        .containsEntry("closes", "date");
    assertThat(asDates(shift).getFirst()).contains("2026-03-15T06:00:00-11:00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Thu, 05 Mar 2026 09:30:00 IST",
        "5 March 2026 09:30 sharp",
        "5. März 2026",
        "05/03/26",
        "15/03/2569",
        "2569-12-31",
        "1404/12/24",
        "1447-09-26",
        "2082-11-21",
        "5786-06-26"
      })
  void aDateThatIsNotSurelyReadStaysTextWithANote(String date) throws IOException {
    var sample = Sample.read(folder, ("{\"posted\":\"" + date + "\"}\n").repeat(300));

    assertThat(sample.types()).containsExactly(entry("posted", "text+keyword"));
    assertThat(sample.rows().getFirst()).contains(date);
    assertThat(sample.shown()).contains("Note: 'posted'", date);
  }

  @Test
  void neitherADateForNeverNorASlipOfThePenIsAnotherCalendar() throws IOException {
    String never = "closes\n9999-12-31\n0001-01-01\n1753-01-01\n2099-12-31\n1900-01-01\n";
    var slip = Sample.read(folder, never + "2026-03-05\n".repeat(20) + "2206-03-05\n");

    assertThat(Sample.read(folder, never).types()).containsEntry("closes", "date");
    assertThat(slip.types()).containsEntry("closes", "date");
    assertThat(slip.shown()).contains("'2206-03-05' on line 27, whose year is unlikely");
    assertThat(asDates("Cook,15/03/2569\n").getFirst()).contains("2569-03-15");
  }

  @ParameterizedTest
  @CsvSource({
    "grade, 5.10/5.11, keyword",
    "grade, '5,10/5,11', keyword",
    "pay_grade, 5.10/5.1, keyword",
    "unit, 3.9/3.10, keyword",
    "unit, 250.0/250.00, keyword",
    "room, 12/12E3, keyword",
    "tel, 612 345 678, keyword",
    "ip, 192.168.100.200, keyword",
    "grade, 5.1/5.0/7, double",
    "unit, 12.50/13.75/14, double",
    "unit, 12.0/13.75, double",
    "unit, 1.5e-07/1e+20/1.0E10, double",
    "salary, 12.50/12.5/9, double",
    "salary_band, 12.50/14.00, double",
    "hours_per_week, 37.50/37.5, double",
    "lat, 52.5200/48.1, double",
    "level, '45.000/38,5', double"
  })
  void whatWouldNotSurviveAsANumberStaysText(String name, String values, String type)
      throws IOException {
    var sample = Sample.read(folder, "title;" + name + ("/" + values).replace("/", "\nCook;"));

    assertThat(sample.types()).containsEntry(name, type);
    if (type.equals("keyword")) {
      assertThat(sample.rows().toString()).contains(values.split("/", -1));
      assertThat(sample.shown()).contains("--type " + name + "=double");
    }
  }

  @ParameterizedTest
  @CsvSource({"staff, ３１２", "salary, EUR 45000", "salary, 45’000", "salary, 40k-50k"})
  void aColumnOfNumbersThatCannotBeReadHasANote(String name, String value) throws IOException {
    assertThat(Sample.read(folder, "title," + name + "\nCook," + value).shown())
        .contains("is not a number, because of '" + value);
  }

  @Test
  void aNumberThatADoubleWouldRoundIsNotMadeOne() throws IOException {
    String row =
        "{'payload':{'id':1},'pay':%1$s,'n':[0.5,%1$s],'m':%1$s.0,'far':1e20}"
            .formatted("7300000000000000001");

    assertThat(Sample.read(folder, row.replace('\'', '"')).types())
        .containsExactly(
            entry("payload.id", "long"),
            entry("pay", "long"),
            entry("n", "keyword"),
            entry("m", "keyword"),
            entry("far", "double"));
  }

  @Test
  void theOrderOfDayAndMonthIsProvenOrAskedForButNeverGuessed() throws IOException {
    String ambiguous = "posted\n01/02/2024\n";
    var dayFirst = new FieldPlan.Choices(Map.of(), DateOrder.DMY, null);

    assertThatThrownBy(() -> Sample.read(folder, ambiguous))
        .hasMessageContainingAll("'01/02/2024' on line 2", "--date-order");
    assertThat(Sample.read(folder, ambiguous + "01/31/2024\n").rows().getFirst())
        .contains("2024-01-02");
    assertThat(Sample.read(folder, ambiguous.getBytes(UTF_8), dayFirst).rows().getFirst())
        .contains("2024-02-01");
  }

  @Test
  void theDecimalMarkIsProvenByOtherValuesOrAskedFor() throws IOException {
    assertThat(Sample.read(folder, "pay;x\n1.234;a\n12,5;b\n").rows().getFirst())
        .contains(":1234,");

    assertThatThrownBy(() -> Sample.read(folder, "pay;x\n55,000;a\n"))
        .hasMessageContainingAll("'55,000' on line 2", "55000 or 55", "--decimal-mark");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"lat\": null, \"lon\": null}",
        "{\"lat\": NaN, \"lon\": NaN}",
        "{\"lat\": \"\", \"lon\": \"\"}",
        "{\"type\": \"Point\", \"coordinates\": [null, null]}",
        "{\"type\": \"Point\", \"coordinates\": []}",
        "{}",
        "NaN"
      })
  void aPlaceWithoutCoordinatesIsNoPlace(String nowhere) throws IOException {
    var sample =
        Sample.read(folder, "{\"at\": {\"lat\": 1, \"lon\": 2}}\n{\"at\": " + nowhere + "}");

    assertThat(sample.types()).containsExactly(entry("at", "geo_point"));
    assertThat(sample.rows()).containsExactly("1: {'at':{'lat':1,'lon':2}}", "2: {'at':null}");
  }

  @Test
  void whatPythonAndMongoAddToJsonIsMadePlain() throws IOException {
    var sample =
        Sample.read(
            folder,
            """
            {"pay": NaN, "hours": [-Infinity, 2], "seen": {"$date": "2024-01-31T00:00:00Z"}}
            {"pay": {"$numberDouble": "1.5"}, "seen": {"$date": {"$numberLong": "1706659200000"}}}
            """);

    assertThat(sample.rows())
        .containsExactly(
            "1: {'pay':null,'hours':[null,2],'seen':'2024-01-31T00:00:00Z'}",
            "2: {'pay':1.5,'seen':'2024-01-31T00:00:00Z'}");
  }

  @Test
  void aDatabasesNullsAndBooleansAreUnderstood() throws IOException {
    var sample =
        Sample.read(folder, "title,remote,sex,posted\n\\N,t,f,0000-00-00\nCook,f,f,2024-01-31\n");

    assertThat(sample.rows())
        .containsExactly(
            "2: {'remote':true,'sex':'f','posted':null}",
            "3: {'title':'Cook','remote':false,'sex':'f','posted':'2024-01-31'}");
  }

  @Test
  void aSpreadsheetsSerialsBecomeDatesOnlyUnderSuchAName() throws IOException {
    var sample =
        Sample.read(folder, "Date Posted,views,updated_at\n45322,45322,1706659200\n45322.75,1,\n");

    assertThat(sample.rows())
        .containsExactly(
            "2: {'date_posted':'2024-01-31','views':45322,'updated_at':1706659200}",
            "3: {'date_posted':'2024-01-31T18:00:00','views':1}");
    assertThat(sample.shown())
        .contains("'45322' on line 2, read as the date 2024-01-31", "make the date 2024-01-31T");
  }

  @Test
  void oneOddValueCostsNoRowAndIsPointedOut() throws IOException {
    var sample = Sample.read(folder, "pay,hours\n1,1\n2,n/a\nabout 3,3\n");

    assertThat(sample.types())
        .containsExactly(entry("pay", "text+keyword"), entry("hours", "long"));
    assertThat(sample.rows()).contains("3: {'pay':'2','hours':null}");
    assertThat(sample.shown()).contains("'about 3' on line 4", "'n/a' on line 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fullTimeSalary", "postedSalary", "on_target_earnings", "updated_by"})
  void aNumberIsNotADateJustBecauseItsNameHasSuchAWord(String name) throws IOException {
    assertThat(Sample.read(folder, "{\"" + name + "\": 45000}").rows())
        .containsExactly("1: {'" + name + "':45000}");
  }

  @Test
  void aFewValuesDoNotDecideHowManyAreRead() {
    assertThatThrownBy(() -> Sample.read(folder, "pay;x\n" + "40,500;a\n".repeat(99) + "45,00;b"))
        .hasMessageContainingAll("'40,500' on line 2", "'45,00' on line 101", "--decimal-mark");
    assertThatThrownBy(
            () -> Sample.read(folder, "date\n" + "01/02/2024\n".repeat(99) + "13/02/2024"))
        .hasMessageContainingAll("'01/02/2024' on line 2", "--date-order");
  }

  @Test
  void aValueWithTwoReadingsIsAlwaysShownWithBoth() throws IOException {
    assertThat(Sample.read(folder, "id;gehalt;stunden\n1;45.000;38,5\n").shown())
        .contains("read as 45000, not 45");
    assertThat(Sample.read(folder, "id;pay\n1;40,500\n2;45,00\n").shown())
        .contains("read as 40.5, not 40500", "--decimal-mark point");
    assertThat(Sample.read(folder, "date\n01/02/2024\n13/02/2024\n").shown())
        .contains("read as 2024-02-01");
  }

  @Test
  void aHitsFieldsGetTypesThatTakeThemAsTheyAre() throws IOException {
    String hit =
        "{'_id':1,'_source':{'pay':'1,234','open':'t','posted':45322,'seen':'2024-01-31'}}";

    assertThat(Sample.read(folder, hit.replace('\'', '"')).types())
        .containsExactly(
            entry("pay", "text+keyword"),
            entry("open", "text+keyword"),
            entry("posted", "long"),
            entry("seen", "date"));
  }

  @Test
  void anOptionThatWouldRespellAHitIsRefused() {
    byte[] hit = "{\"_id\":1,\"_source\":{\"posted\":1706700000}}".getBytes(UTF_8);
    var asDate = new FieldPlan.Choices(Map.of("posted", "date"), null, null);
    var byComma = new FieldPlan.Choices(Map.of(), null, DecimalMark.COMMA);

    assertThatThrownBy(() -> Sample.read(folder, hit, asDate)).hasMessageContaining("milliseconds");
    assertThatThrownBy(() -> Sample.read(folder, hit, byComma)).hasMessageContaining("as they are");
  }

  @Test
  void datesAfterManyOtherValuesStillDecideTheOrder() throws IOException {
    String cells = "Cook,Until filled\n".repeat(100) + "Cook,01/15/2027\nCook,03/01/2027\n";

    assertThat(asDates(cells).getLast()).contains("2027-03-01");
  }

  @Test
  void eightDigitsInADateFieldAreAYearAMonthAndADay() throws IOException {
    assertThat(asDates("Cook,20240131\n").getFirst()).contains("2024-01-31");
  }

  @Test
  void aNameWithAnUnderscoreIsTypedAtTheFirstLoadAsAtLaterOnes() throws IOException {
    assertThat(Sample.read(folder, "{\"_updated\": \"2024-01-31\", \"_routing\": \"a\"}").types())
        .containsExactly(entry("_updated", "date"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"202401311830", "20240131183000", "20240230", "19791231", "202401"})
  void aNumberThatIsNoLikelyDateIsNotPassedOnAsMilliseconds(String number) throws IOException {
    var asDate = new FieldPlan.Choices(Map.of("closes", "date"), null, null);
    String row = "{\"closes\":" + number + "}";
    byte[] hit = ("{\"_id\":1,\"_source\":" + row + "}").getBytes(UTF_8);

    assertThat(asDates("Cook," + number + "\n").getFirst()).contains(number, "no likely date");
    assertThat(Sample.read(folder, row.getBytes(UTF_8), asDate).rows().getFirst())
        .contains(number, "no likely date");
    assertThatThrownBy(() -> Sample.read(folder, hit, asDate)).hasMessageContaining("milliseconds");
  }

  @ParameterizedTest
  @CsvSource({
    "yyyy/MM/dd||epoch_millis, 202401311830",
    "yyyy/MM/dd||epoch_millis, '\"20240131\"'",
    "yyyy/MM/dd||epoch_millis, '[1706725800000, 1706725800]'",
    "yyyy/MM/dd||epoch_millis, 2024",
    "yyyyMMdd||epoch_millis, 20240230",
    "yyyyMM||epoch_millis, 202413",
    "epoch_millis||yyyyMMdd, 20240131",
    "strict_date_optional_time||date_time||epoch_millis, 45322.5"
  })
  void norIsItInAFieldWhoseFormatEndsWithMilliseconds(String format, String value) {
    assertThatThrownBy(() -> convertedIn(format, value))
        .isInstanceOf(Converter.Misread.class)
        .hasMessageContaining("milliseconds");
  }

  @ParameterizedTest
  @CsvSource({
    "yyyy/MM/dd||epoch_millis, 1706725800000",
    "yyyy/MM/dd||epoch_millis, 0",
    "yyyy/MM/dd||epoch_millis, null",
    "yyyy/MM/dd||epoch_millis, '\"2024/01/31\"'",
    "yyyyMMddHHmm||epoch_millis, 202401311830",
    "yyyyMM||epoch_millis, 202412",
    "basic_date||epoch_millis, 19600229",
    "strict_date_optional_time||epoch_millis, 2024",
    "epoch_second||epoch_millis, 1706725800",
    "epoch_millis, -5"
  })
  void aValueThatItsFieldsFormatIsMeantForIsPassedOn(String format, String value) throws Exception {
    assertThat(convertedIn(format, value)).isEqualTo(value);
  }

  private static String convertedIn(String format, String value)
      throws IOException, Converter.Misread {
    var survey = new FileSurvey();
    var row =
        new FileRow.Listing(
            1, JsonRows.object(("{\"closes\":" + value + "}").getBytes(UTF_8)), null);
    survey.accept(row);
    String mappings =
        "{\"properties\":{\"closes\":{\"type\":\"date\",\"format\":\"%s\"}}}".formatted(format);
    new FieldPlan(
            survey,
            JsonRows.object(mappings.getBytes(UTF_8)),
            Sample.NO_CHOICES,
            FieldPlan.Templates.UNKNOWN)
        .converter()
        .convert(row.fields());
    return row.fields().get("closes").toString();
  }

  @Test
  void aYearAndAZeroAreLeftToTheCluster() throws IOException {
    assertThat(asDates("Cook,2024\nCook,0\n"))
        .containsExactly("2: {'title':'Cook','closes':'2024'}", "3: {'title':'Cook','closes':'0'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0000001", "1e3", "-0.0"})
  void aDecimalKeepsItsSpelling(String number) throws IOException {
    String row = "{\"k\":" + number + "}";

    for (String file : List.of(row, "[\n" + row + "]")) {
      assertThat(Sample.read(folder, file).rows().getFirst()).endsWith("{'k':" + number + "}");
    }
    String wrapped = "{\"k\":{\"$numberDecimal\":\"" + number + "\"}}";
    assertThat(Sample.read(folder, wrapped).rows().getFirst()).endsWith("{'k':" + number + "}");
    assertThat(ClientJson.bytes(JsonRows.parse(row.getBytes(UTF_8))))
        .asString(UTF_8)
        .isEqualTo(row);
  }

  @Test
  void anIdFromContentDoesNotDependOnTheSpellingOfADecimal() throws IOException {
    byte[] source = "{\"k\":[1e-07]}".getBytes(UTF_8);
    byte[] usual = "{\"k\":[1E-7]}".getBytes(UTF_8);

    assertThat(Ids.ofContent().fromContent(JsonRows.object(source)))
        .isEqualTo(Long.toHexString(Hashes.of(usual, 0, usual.length)));
  }

  private List<String> asDates(String cells) throws IOException {
    var choices = new FieldPlan.Choices(Map.of("closes", "date"), null, null);
    return Sample.read(folder, ("title,closes\n" + cells).getBytes(UTF_8), choices).rows();
  }

  @Test
  void hitsMayHaveMoreKeysThanAMappingHasFields() throws IOException {
    var hits = new StringBuilder();
    for (int n = 0; n < 1200; n++) {
      hits.append("{\"_id\":1,\"_source\":{\"raw\":{\"k%d\":1}}}\n".formatted(n));
    }

    assertThatCode(() -> Sample.read(folder, hits.toString())).doesNotThrowAnyException();
  }
}
