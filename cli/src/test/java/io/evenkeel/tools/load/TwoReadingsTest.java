package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "title,city,pay/Cook,York,12/Vet,Hull,30/Nurse,Bath,25/*Ergebnis,,67",
        "title,city,pay/Cook,York,12/Vet,Hull,30/*,,42",
        "title,city,pay/A,York,12/B,York,30/*York,,42/C,Ely,5/D,Ely,8/*Ely,,13/*Both,,55",
        "title,pay/Cook,12/Vet,30/Nurse,25/*合計,67",
        "id,title,pay/1,Cook,12/2,Vet,30/*Razem,alle,42",
        "title;city;pay/Koch;Ulm;1.200,50 €/Arzt;Hof;3.000 €/*Ergebnis;-;4.200,50 €",
        "title,city,pay/Cook,York,$1.33/Vet,Hull,$1.33/Nurse,Bath,$1.33/*In all,,$4.00",
        "title,city,pay,posts/Cook,York,12,1/Vet,Hull,30,2/Nurse,Bath,25,9/*In all,,22.3,12",
        "title,city,pay/Cook,York,12/Vet,Hull,30/Nurse,Bath,25/*Suma,,67/*Media,,22.33",
        "title,city,pay/A,York,12/B,York,30/C,York,25/*York,,67/D,Ely,5/E,Ely,7/F,Ely,1/*Ely,,13/*Both,,80"
      })
  void aRowThatSumsUpTheOthersIsReportedWhateverItsLabel(String marked) throws IOException {
    List<String> lines = List.of(marked.split("/", -1));
    List<String> rows = read(marked.replace("*", "").replace('/', '\n')).rows();

    assertThat(rows.stream().map(row -> row.contains("totals") && row.contains("--no-notices")))
        .isEqualTo(lines.stream().skip(1).map(line -> line.startsWith("*")).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,city/1,Cook,York/2,Vet,Hull/3,Nurse,",
        "title,posts/Cook,1/Vet,1/Nurse,1/Porter,3",
        "title,city,pay/Cook,York,12/Vet,Hull,30/Nurse,Bath,42",
        "title,city,pay/Cook,York,12/Vet,Hull,12/Nurse,Bath,12/Porter,,12",
        "title,city,pay/Cook,York,12/Vet,Hull,30/Nurse,Bath,25/Chef,Ely,67/Porter,Ely,9",
        "id,title,city,pay/1,Cook,York,12/2,Vet,Hull,30/3,Nurse,Bath,25/4,Chef,,67",
        "title,city,posts/A,Ely,1/B,Ely,2/C,Ely,1/D,Ely,1/E,Ely,1/F,Ely,1/Nurse,,1",
        "title,city,posts/Nurse,,1/A,Ely,1/B,Ely,2/C,Ely,1/D,Ely,1/E,Ely,1/F,Ely,1",
        "title,city,hours/Cook,York,37.5/Vet,Hull,35/Chef,Ely,40/Nurse,,37.5",
        "ref,title,city,posts/J-1,Cook,York,1/J-2,Vet,Hull,1/J-3,Chef,Ely,1/J-4,Nurse,,3",
        "ref,title,city,posts/J-4,Nurse,,3/J-1,Cook,York,1/J-2,Vet,Hull,1/J-3,Chef,Ely,1",
        "title,firm,kind,city,posts/A,X,day,Ely,1/B,X,day,Ely,1/C,X,day,Ely,1/Nurse,X,day,,3"
      })
  void aListingMayBeASumByChance(String table) throws IOException {
    assertThat(read(table.replace('/', '\n')).rows()).allMatch(row -> row.endsWith("}"));
  }

  @Test
  @KnownBug(value = "rounded-means-load-as-a-listing", failsAt = "the means")
  void aRowOfRoundedMeansIsReported() throws IOException {
    String rows = "Cook,York,12\nVet,Hull,30\nNurse,Bath,25\n".repeat(2);
    List<String> read = read("title,city,pay\n" + rows + "Media,,22").rows();
    assertThat(read).hasSize(7);

    assertThat(read.getLast()).as("the means").contains("--no-notices");
  }

  @Test
  void aFirstRowThatSumsUpTheOthersIsAskedAbout() throws IOException {
    String table = "title,city,pay\nErgebnis,,%d\nCook,York,12\nVet,Hull,30\n";

    assertThatThrownBy(() -> read(table.formatted(42)))
        .hasMessageContainingAll("Line 2", "--no-notices");
    assertThat(read(table.formatted(41)).rows()).hasSize(3).allMatch(row -> row.endsWith("}"));
  }

  @Test
  void theUserMaySayThatASumIsAListing() throws IOException {
    var trusted =
        new Shape(
            null, null, 0, List.of(), false, null, null, List.of(), null, true, null, Map.of());

    assertThat(Sample.read(folder, "title,pay\nCook,12\nVet,30\nNurse,25\nChef,67", trusted).rows())
        .endsWith("5: {'title':'Chef','pay':67}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "title\tclub\nCook\tThe Mill\nSinger\t'27'",
        "title|club\nCook|The Mill\nSinger|'The Vault'",
        "title\tmotto\nCook\t\nBaker\t'Early!'",
        "title\tmotto\nCook\tA 12' pan\nBaker\t'Up, up'"
      })
  void quotesThatNoWriterOfCsvWouldNeedAreAskedAbout(String table) {
    assertThatThrownBy(() -> read(table)).hasMessageContainingAll("line 3", "--no-quotes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "title\tpay\tposted\n'Cook'\t12.5\t2026-01-31\n'Vet'\tNA\t2026-02-01",
        "'title'\t'city'\n'Cook'\t'York'",
        "title\tcity\nNight cook\t'York, UK'",
        "title\tcity\nCook\t'New York'",
        "title\tstart\n'Night nurse'\t22:00:00\n'Cook'\t8:00 AM",
        "title\tcity\n'C# Developer'\tNew York",
        "title\tcity\nCook\t''\nVet\t'NA'",
        "title\tcity\nCook\t'York'\nVet\t'A\tB'",
        "title,city\nCook,'York'\nVet,Hull"
      })
  void quotesThatSomeWriterWouldPutThereEnclose(String table) throws IOException {
    assertThat(read(table).rows()).allMatch(row -> row.endsWith("}") && !row.contains("\\'"));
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
