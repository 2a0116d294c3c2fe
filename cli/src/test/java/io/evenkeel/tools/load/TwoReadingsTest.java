package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What can be read in two ways is settled by the rest of the file, or else refused. */
class TwoReadingsTest {
  private static final String JOBS = "{'id':1,'title':'Nurse'},{'id':2,'title':'Cook'}";

  @TempDir Path folder;

  @Test
  void otherColumnsDecideTheDecimalMark() throws IOException {
    Sample german = read("title;staff;hours;km\nKoch;45.000;38,5;1,250\n");

    assertThat(german.rows())
        .containsExactly("2: {'title':'Koch','staff':45000,'hours':38.5,'km':1.250}");
    assertThat(german.types()).containsEntry("staff", "long").containsEntry("km", "double");
    assertThat(read("title,staff,hours\nCook,'45,000',38.5\n").rows().getFirst())
        .contains(":45000,");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "title;salary\nKoch;45.000",
        "title,salary\nCook,'45,000'",
        "title;salary;wage;hours\nKoch;45.000;12,5;38.5",
        "title;salary;lat\nKoch;45.000;52.52",
        "{'title':'Koch','salary':'45.000','hours':38.5}",
        "{'title':'Koch','salary':'45.000'}\n{'title':'Koch','salary':38.5}"
      })
  void aMarkThatNothingDecidesIsAskedFor(String file) {
    assertThatThrownBy(() -> read(file)).hasMessageContainingAll("000' on line", "--decimal-mark");
  }

  @Test
  @KnownBug(value = "totals-under-an-unknown-label-load", failsAt = "the listings")
  void aLastRowThatSumsUpTheOthersIsReportedWhateverItsLabel() throws IOException {
    String table = "title,city,pay\nCook,York,12\nVet,Hull,30\nNurse,Bath,25\n%s,,67\n";
    assertThat(read(table.formatted("Total")).rows().getLast()).contains("row of totals");

    assertThat(read(table.formatted("Ergebnis")).rows())
        .as("the listings")
        .noneMatch(row -> row.startsWith("5: {"));
  }

  @Test
  @KnownBug(value = "unquoted-table-loses-its-quotes", failsAt = "the quoted value")
  void quotesThatNoWriterOfCsvWouldNeedAreKeptOrAskedAbout() throws IOException {
    try {
      assertThat(read("title\tclub\nCook\tThe Mill\nSinger\t'27'\n").rows().getLast())
          .as("the quoted value")
          .isEqualTo("3: {'title':'Singer','club':'\\'27\\''}");
    } catch (CommandException refusal) {
      assertThat(refusal).hasMessageContaining("--no-quotes");
    }
  }

  @Test
  void aCoordinateHasNoThousands() throws IOException {
    assertThat(read("title;lat;lon\nKoch;52,520;13.405").rows())
        .containsExactly("2: {'title':'Koch','lat':52.520,'lon':13.405}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"category_ids", "categoryIds", "codes"})
  void pairsOfIdsKeepTheirSpelling(String name) throws IOException {
    assertThat(read("{'title':'Cook','" + name + "':'4,10'}").rows().getFirst()).contains("'4,10'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "title,shifts\nCook,'4,10'",
        "title;rate;shifts\nCook;14.5;4,10",
        "{'title':'Cook','shifts':'4,10'}"
      })
  void aCommaThatMaySeparateAListIsAskedAbout(String file) throws IOException {
    var asText = new FieldPlan.Choices(Map.of("shifts", "keyword"), null, null);
    var asNumber = new FieldPlan.Choices(Map.of("shifts", "double"), null, null);
    byte[] bytes = file.replace('\'', '"').getBytes(UTF_8);

    assertThatThrownBy(() -> read(file))
        .hasMessageContainingAll("'4,10' on line", "--type shifts=");
    assertThat(Sample.read(folder, bytes, asText).rows().getFirst()).contains("'4,10'");
    assertThat(Sample.read(folder, bytes, asNumber).rows().getFirst()).contains(":4.10");
  }

  @Test
  void pairsAreAskedAboutThoughOtherColumnsHaveDecimalCommas() {
    assertThatThrownBy(
            () -> read("title;hours;shifts\nKoch;38,5;4,10\nPfleger;37,25;4,1\n"),
            "two pairs that read as one decimal")
        .hasMessageContaining("--type shifts=");
  }

  @Test
  void aFieldGoesToTheHeadingThatSpellsIt() {
    assertThat(Headings.fieldNames(List.of("_id", "id", "a", "a", "a_2", "", "column_6"), Map.of()))
        .containsExactly("id_2", "id", "a", "a_3", "a_2", "column_6_2", "column_6");
    assertThat(Headings.fieldNames(List.of("Phone", "Phone", "Phone 2"), Map.of()))
        .containsExactly("phone", "phone_3", "phone_2");
  }

  @Test
  void aReplysListIsFoundAtAnyDepth() throws IOException {
    String reply = "{'a':".repeat(12) + "{'jobs':[" + JOBS + "]}" + "}".repeat(12);

    assertThat(read(reply).rows()).hasSize(2);
  }

  @Test
  void aListIsFoundPastItsNulls() throws IOException {
    assertThat(read("{'jobs':[null," + JOBS + "]}").rows())
        .hasSize(3)
        .startsWith("1: not a JSON object");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'updated':1,'a':{'title':'Nurse'},'b':{'title':'Cook'}}",
        "{'updated':1,'a':{'name':'Nurse'},'b':{'name':'Cook'}}",
        "{'a':{'title':'Nurse'},'b':{'title':'Cook'}}\n{'c':{'title':'Porter'}}",
        "{'about':'a text that is much longer than the list','edges':[{'node':{'title':'Cook'}}]}",
        "{'job':{'title':'Cook','perks':{'items':[{'name':'Car'},{'name':'Gym'}]}}}"
      })
  void anObjectThatMayHoldSeveralListingsIsAskedAbout(String file) {
    assertThatThrownBy(() -> read(file)).hasMessageContaining("--rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10115", "e1", "bern"})
  void aPostcodeOrATownIsNotTakenForAGeohash(String place) throws IOException {
    assertThat(places("52.52,13.40", "48.14,11.58", place).getLast()).contains("as a geohash");
  }

  @Test
  void digitsAreAGeohashOnlyAmongGeohashes() throws IOException {
    assertThat(places("10115", "80331")).allMatch(row -> row.contains("as a geohash"));
    assertThat(places("u33db", "gcpvj", "66989"))
        .containsExactly("1: {'at':'u33db'}", "2: {'at':'gcpvj'}", "3: {'at':'66989'}");
  }

  private List<String> places(String... values) throws IOException {
    String file = Stream.of(values).map("{\"at\":\"%s\"}\n"::formatted).collect(joining());
    var asPoints = new FieldPlan.Choices(Map.of("at", "geo_point"), null, null);
    return Sample.read(folder, file.getBytes(UTF_8), asPoints).rows();
  }

  private Sample read(String text) throws IOException {
    return Sample.read(folder, text.replace('\'', '"'));
  }
}
