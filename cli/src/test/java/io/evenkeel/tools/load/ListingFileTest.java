package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListingFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Job Title,Pay\nCook,12\n",
        "\uFEFFJob Title,Pay\r\nCook,12\r\n\r\n",
        "Job Title,Pay\rCook,12",
        "Job Title;Pay\nCook;12\n;\n",
        "Job Title\tPay\nCook\t12\n",
        "sep=|\nJob Title|Pay\nCook|12\n",
        "\"JOB TITLE \", \"Pay\",\n \"Cook\", 12,\n",
        "{\"job_title\": \"Cook\", \"pay\": \"12\"}\n",
        "\uFEFF[{\"job_title\": \"Cook\", \"pay\": 12}]",
        "{\"total\": 1, \"jobs\": [{\"job_title\": \"Cook\", \"pay\": 12}]}",
        "{\"data\": {\"results\": [\n{\"job_title\": \"Cook\", \"pay\": 12}\n]}, \"nextPage\": null}",
        "{\"page\": 1, \"items\": []}\n{\"page\": 2, \"items\": [{\"job_title\": \"Cook\", \"pay\": 12}]}",
        "[{\"count\": 1, \"jobs\": [{\"job_title\": \"Cook\", \"pay\": 12}]}]",
        "{\"took\": 1, \"hits\": {\"hits\": [{\"_id\": \"a\", \"_source\": {\"job_title\": \"Cook\", \"pay\": 12}}]}}",
        "{\"_id\": {\"$oid\": \"65\"}, \"job_title\": \"Cook\", \"pay\": {\"$numberInt\": \"12\"}}",
        "[[], [{\"job_title\": \"Cook\", \"pay\": 12}]]",
        "[\n[\n{\"job_title\": \"Cook\", \"pay\": 12}\n]\n]",
        "[[{\"count\": 1, \"jobs\": [{\"job_title\": \"Cook\", \"pay\": 12}]}]]",
        "{\n  \"job_title\": \"Cook\",\n  \"pay\": 12\n}\n"
      })
  void everySpellingOfAFileGivesTheSameListing(String text) throws IOException {
    assertThat(Sample.read(folder, text).rows())
        .singleElement()
        .asString()
        .endsWith(": {'job_title':'Cook','pay':12}");
  }

  @Test
  void anEnvelopeLargerThanAnyListingIsStreamed() throws IOException {
    String job = "{\"title\": \"" + "cook ".repeat(200) + "\"}";
    String text = "{\"jobs\": [" + (job + ",").repeat(3999) + job + "], \"total\": 4000}";

    assertThat(Sample.read(folder, text).rows()).hasSize(4000);
  }

  @Test
  void pagesWithIdsOfTheirOwnAreAskedAboutInAnyLanguage() throws IOException {
    String page = "{\"id\": 7, \"stellen\": [{\"titel\": \"Koch\"}, {\"titel\": \"Pfleger\"}]}\n";

    assertRefused(page + page, "--rows 'stellen'");
    assertThat(Sample.read(folder, page + page, rowsIn("stellen")).rows()).hasSize(4);
  }

  @Test
  void anObjectThatMayBeOneListingOrSeveralIsNotGuessedAt() throws IOException {
    String text =
        "{\"firm\": \"Acme\", \"roles\": [{\"title\": \"Cook\"}, {\"title\": \"Porter\"}]}\n";

    assertRefused(text, "--rows 'roles'");
    assertThat(Sample.read(folder, text, rowsIn("roles")).rows())
        .containsExactly("1: {'title':'Cook'}", "1: {'title':'Porter'}");
    assertThat(Sample.read(folder, text, rowsIn(".")).rows()).hasSize(1);
    assertRefused(text + text, "--rows 'roles'");
    assertThat(Sample.read(folder, text + text, rowsIn(".")).rows()).as("one a line").hasSize(2);
    assertRefused(
        "{\"title\": {\"0\": \"Cook\", \"1\": \"Porter\"}, \"pay\": {\"0\": 1, \"1\": 2}}",
        "by column");
    assertRefused(
        "{\"total\": 2, \"jobs\": {\"7\": {\"title\": \"Cook\"}, \"8\": {\"title\": \"Porter\"}}}",
        "by key");
    assertRefused("{\"columns\": [\"title\"], \"data\": [[\"Cook\"], [\"Porter\"]]}", "by column");
    assertRefused("{\"total\": 0, \"jobs\": []}", "no listings");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,Nurse,Austin\n2,Cook,Dallas\n",
        "Nurse,Austin,2024-01-31\nCook,Dallas,2024-02-01\n",
        "Nurse,Austin,Full time\nCook,Dallas,Full time\n",
        "Nurse,Austin,Acme\nCook,Dallas,Initech\n",
        "7;Nurse;Competitive\n8;Cook;12,50\n",
        "a1\tNurse\t\\N\nb2\tCook\t12\n"
      })
  void aTableWithoutHeadingsLosesNoRow(String text) throws IOException {
    var named =
        new Shape(
            null,
            null,
            0,
            List.of("x", "y", "z"),
            false,
            null,
            null,
            List.of(),
            null,
            false,
            null,
            Map.of());

    assertRefused(text, "--columns");
    assertThat(Sample.read(folder, text, named).rows()).hasSize(2);
  }

  @Test
  void headingsThatLookLikeValuesCanBeVouchedFor() throws IOException {
    var vouched =
        new Shape(
            null, null, 0, List.of(), true, null, null, List.of(), null, false, null, Map.of());

    assertThat(Sample.read(folder, "2023,2024\n5,6\n", vouched).rows())
        .containsExactly("2: {'2023':5,'2024':6}");
  }

  private static Shape rowsIn(String... paths) {
    return new Shape(
        null, null, 0, List.of(), false, null, null, List.of(paths), null, false, null, Map.of());
  }

  private static Shape quotes(boolean enclose) {
    return new Shape(
        null, null, 0, List.of(), false, enclose, null, List.of(), null, false, null, Map.of());
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "|", ";", ","})
  void aQuoteSwallowsNoRowsUnasked(String separator) throws IOException {
    String text =
        "id,title,text\n1,Carer,\"We put\n2,Cook,Lunch\n3,Tester,27\"\n".replace(",", separator);

    assertRefused(text, "line 2 would make one cell");
    assertRefused(text.replace("Tester", "Tester\"").replace("27\"", "27"), "--no-quotes");
    assertRefused(text.replace("27\"", "27"), "--no-quotes");
    assertThat(Sample.read(folder, text, quotes(true)).rows()).hasSize(1);
    assertThat(Sample.read(folder, text, quotes(false)).rows())
        .hasSize(3)
        .startsWith("2: {'id':'1','title':'Carer','text':'\\'We put'}");
  }

  @Test
  void quotedCellsThatHaveOneReadingNeedNoOption() throws IOException {
    assertThat(Sample.read(folder, "id\ttitle\ttext\n1\tCook\t\"Duties:\n-\tlunch\"\n").rows())
        .containsExactly("2: {'id':'1','title':'Cook','text':'Duties:\\n-\\tlunch'}");
    assertThat(Sample.read(folder, "id,text\n1,\"a\nb, c\"\n2,\"d, e\"\n").rows()).hasSize(2);
  }

  @Test
  void aSecondListOfListingsIsNeverDropped() throws IOException {
    String plain = json("{'status':'ok','data':{'jobs':[{'title':'Cook'}]}}\n");
    String both =
        json("{'data':{'top':[{'title':'Chef'}],'page':{'n':2},'jobs':[{'title':'Porter'}]}}\n");

    assertRefused(
        json("{'data':{'jobs':[{'title':'Cook'}],'top':{'title':'Chef'}}}"), "more in 'data.top'");
    assertRefused(both, "more in 'data.top'");
    assertRefused(plain + both, "more in 'data.top'");
    assertRefused(json("{'jobs':[{'a':1},{'a':2}],'moreJobs':[{'b':1}]}"), "'moreJobs'");
    assertRefused(
        json("{'York':[{'job':'Cook'}],'Hull':[{'job':'Chef'}],'Ely':[{'job':'Vet'}]}"),
        "'Hull', 'Ely'");
    assertThat(Sample.read(folder, plain + both, rowsIn("data.jobs")).rows()).hasSize(2);
    assertThat(Sample.read(folder, plain + both, rowsIn("data.jobs", "data.top")).rows())
        .containsExactly("1: {'title':'Cook'}", "2: {'title':'Chef'}", "2: {'title':'Porter'}")
        .isEqualTo(Sample.read(folder, plain + both, rowsIn("data.*")).rows());
    assertThatThrownBy(() -> Sample.read(folder, both, rowsIn("data.jobs", "data.tip")))
        .hasMessageContaining("'data.tip'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'items':%1$s,'found':4}\n{'items':%1$s,'found':4}",
        "[{'items':%1$s,'found':4},{'items':%1$s,'found':4}]",
        "{'id':'r1','items':%1$s}\n{'id':'r2','items':%1$s}",
        "{'id':'r1','ads':%1$s}\n{'id':'r2','ads':%1$s}",
        "{'stellen':%1$s,'seite':1}\n{'stellen':%1$s,'seite':2}",
        "{'message':'try again'}\n{'items':%1$s,'found':4}",
        "{'errors':[{'code':429}],'message':'Too many requests'}\n{'items':%1$s,'found':2}",
        "{'id':1,'title':'Jobs in Leeds, page 1','jobs':[{'title':'Vet'}]}\n{'id':2,'title':'2','jobs':%1$s}",
        "{'id':1,'title':'1','jobs':[]}\n{'id':2,'title':'2','jobs':%1$s}",
        "{'id':'r1','items':[]}\n{'id':'r2','items':%1$s}",
        "{'data':[{'id':1,'jobs':[]},{'id':2,'jobs':%1$s}]}",
        "{'data':[{'firm':'Acme','jobs':%1$s},{'firm':'Initech','jobs':%1$s}]}"
      })
  void pagesAndGroupsAreNotTakenForListings(String pages) {
    assertRefused(json(pages.formatted("[{'title':'Cook'},{'title':'Porter'}]")), "pass --rows '");
  }

  @Test
  void norArePagesThatAreMostlyText() {
    String page =
        "{'id':1,'title':'Jobs in Leeds','about':'%s','jobs':[{'title':'Cook'},{'title':'Vet'}]}\n"
            .formatted("A fine city. ".repeat(20));

    assertThat(catchThrowable(() -> Sample.read(folder, json(page.repeat(2)), Shape.DETECTED)))
        .as("wordy pages")
        .hasMessageContaining("pass --rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"%1$s\n%1$s", "[%1$s,%1$s]", "{'jobs':[%1$s,%1$s],'links':[{'rel':'next'}]}"})
  void aListingMayHaveListsOfItsOwn(String file) throws IOException {
    String job = "{'title':'Cook','sites':[{'city':'Leeds'},{'city':'York'}]}";

    assertThat(Sample.read(folder, json(file.formatted(job))).rows()).hasSize(2);
  }

  @Test
  void oddHeadingsBecomeDistinctFieldNames() throws IOException {
    var sample = Sample.read(folder, "# Of Posts,Hours/Shift,,Name,name,Straße\na,b,c,d,e,f\n");

    assertThat(sample.types().keySet())
        .containsExactly("number_of_posts", "hours_shift", "column_3", "name_2", "name", "straße");
  }

  @Test
  void aBadTableRowIsReportedByItsLineEvenAfterQuotedNewlines() throws IOException {
    var sample = Sample.read(folder, "a,b\n\"x\ny\",\n\np,q,r\nz,w\n");

    assertThat(sample.rows())
        .containsExactly("2: {'a':'x\\ny'}", "5: 3 cells under 2 headings", "6: {'a':'z','b':'w'}");
  }

  @Test
  void totalsAndRepeatedHeadingsAreReportedAndLeaveTheTypesAlone() throws IOException {
    var sample =
        Sample.read(
            folder,
            """
            No,Firm,Job,Pay
            1,Acme,Cook,12
            No,Firm,Job,Pay
            ,Total,Welder,30
            3,Acme,Cook,9
            Total,,,"$1,051"
            """);

    assertThat(sample.rows())
        .contains(
            "3: it repeats the headings; remove it from the file",
            "4: {'firm':'Total','job':'Welder','pay':30}",
            "6: it looks like a row of totals; remove it from the file");
    assertThat(sample.types()).containsEntry("pay", "double");
  }

  @Test
  void aRowOfUnitsIsReportedAndLeavesTheTypesAlone() throws IOException {
    String table = "title,pay,hours\n%s\nCook,12,40\nVet,30,35\n";

    for (String units : List.of(",$,-", "(text),EUR,h/week")) {
      var sample = Sample.read(folder, table.formatted(units));
      assertThat(sample.rows().getFirst()).startsWith("2: it looks like a row of units");
      assertThat(sample.types()).containsEntry("pay", "double");
    }
    for (String listing : List.of("Porter,Negotiable,", ",12,", ",n/a,-")) {
      assertThat(Sample.read(folder, table.formatted(listing)).rows().getFirst()).endsWith("}");
    }
  }

  @Test
  void joinedFilesMayEachHaveAByteOrderMark() throws IOException {
    String table = "\uFEFF\"id\",title\n%d,Co\uFEFFok\n";

    assertThat(Sample.read(folder, table.formatted(1) + table.formatted(2)).rows())
        .containsExactly(
            "2: {'id':'1','title':'Co\uFEFFok'}",
            "3: it repeats the headings; remove it from the file",
            "4: {'id':'2','title':'Co\uFEFFok'}");
    assertThat(Sample.read(folder, "\uFEFF{\"id\":1}\n".repeat(2)).rows())
        .containsExactly("1: {'id':1}", "2: {'id':1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"504b03041400", "d0cf11e0a1b1"})
  void aWorkbookIsNamedAsOne(String start) {
    assertThatThrownBy(() -> Sample.read(folder, HexFormat.of().parseHex(start), Sample.NO_CHOICES))
        .hasMessageContainingAll("workbook", "CSV");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[%1$s,%2$s,%2$s]",
        "[%2$s,%1$s]",
        "{'jobs':[%1$s,%2$s]}",
        "%2$s\n%1$s\n%2$s",
        "[%1$s,{'titel':'Koch'},{'titel':'Koch','ort':'Ulm'}]"
      })
  void aNoticeAmongListingsIsReportedAndGivesNoField(String list) throws IOException {
    String notice = "{'updated':1,'legal':'Name this board','url':'a'}";
    var sample = Sample.read(folder, json(list.formatted(notice, "{'title':'Cook','url':'b'}")));

    assertThat(sample.rows()).filteredOn(row -> row.contains("looks like a notice")).hasSize(1);
    assertThat(sample.types()).doesNotContainKeys("updated", "legal");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"'id':0|[%1$s,%2$s,%2$s]", "'title':'Terms'|[%2$s,%2$s,%1$s]"})
  void soIsOneAtAnEndThatHasOnlyAnIdOrOnlyATitle(String key, String list) throws IOException {
    String notice = "{%s,'updated':1,'legal':'Name this board'}".formatted(key);
    var sample = Sample.read(folder, json(list.formatted(notice, "{'id':1,'title':'Cook'}")));

    assertThat(sample.rows()).filteredOn(row -> row.contains("looks like a notice")).hasSize(1);
    assertThat(sample.types()).doesNotContainKeys("updated", "legal");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'id':0,'title':'Terms'|[%1$s,%2$s,%2$s]|1",
        "'id':0,'title':'Terms','url':'a'|[%2$s,%1$s,%2$s]|1",
        "'title':'Terms'|[%2$s,%1$s,%2$s]|1",
        "'id':0,'title':'Terms'|[%1$s,%2$s,%2$s,%1$s,%2$s]|2"
      })
  void andOneAnywhereThatLacksWhatAllListingsHave(String keys, String list, int notices)
      throws IOException {
    String notice = "{%s,'updated':1,'legal':'Name this board'}".formatted(keys);
    String job = "{'id':1,'title':'Cook','city':'Ely','url':'b'}";
    var sample = Sample.read(folder, json(list.formatted(notice, job)));

    assertThat(sample.rows()).filteredOn(row -> row.contains("--no-notices")).hasSize(notices);
    assertThat(sample.types()).doesNotContainKeys("updated", "legal");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'a':1}\n{'b':2}",
        "{'id':1,'title':'Cook','a':1,'b':2}\n{'id':2,'title':'Vet'}\n{'id':3,'title':'Vet'}",
        "{'title':'Cook','a':1,'b':2}\n{'id':2,'title':'Vet','a':1}\n{'id':3,'title':'Vet'}",
        "{'city':'York'}\n{'title':'Cook'}\n{'title':'Vet','city':'Ely'}",
        "{'title':'Cook'}\n{'titel':'Koch'}\n{'titel':'Pfleger'}",
        "{'title':'Cook'}\n{'title':'Vet'}\n{'job_id':7,'text':'Porter'}",
        "{'title':'Cook'}\n{'title':'Vet'}\n{'_id':7,'text':'Porter'}"
      })
  void listingsMayHaveDifferentKeys(String lines) throws IOException {
    assertThat(Sample.read(folder, json(lines)).rows()).allMatch(row -> row.endsWith("}"));
  }

  @Test
  void aBrokenJsonLineSpoilsOnlyItself() throws IOException {
    var sample = Sample.read(folder, "{\"a\":1}\n{\"a\":\n\n{\"a\":1.10}\n7\n{\"a\":3}\n");

    assertThat(sample.rows())
        .hasSize(5)
        .contains("1: {'a':1}", "4: {'a':1.10}", "5: not a JSON object");
    assertThat(sample.rows().get(1)).startsWith("2: not JSON");
  }

  @Test
  void aFileThatCannotBeReadWholeIsRefusedWithItsCause() {
    assertRefused("a,b\nx,y\n\"open,z\nmore,rows\n", "line 3 has a stray or unclosed quote");
    assertRefused("[{\"a\":1},\n{\"a\":2}", "Line 2");
    assertRefused("Jobs,,,\na,b,c,d\n1,2,3,4\n", "--skip-lines 1");
    assertRefused("Jobs\na,b\n1,2\n", "Most rows cannot be read");
    assertRefused("{\"index\":{}}\n{\"a\":1}\n", "_bulk");
    assertRefused("# Exported today\n# By Ann\na,b\n1,2\n", "--skip-lines");
    assertRefused("[{\"a\":1,}]", "to start field name.");
    assertRefused("[[\"id\",\"title\"],[1,\"Cook\"]]", "a list of values");
    assertRefused("id,title\n1,\"a \\\"b\\\" c\"\n", "--escapes");
    assertRefused("", "no listings");
    assertRefused("{\"evenkeel_export\":3}\n", "format 1 or 2");
    assertRefused("{\"evenkeel_export\":1}\n{\"_id\":\"a\",\"_source\":{}}\n", "incomplete");
  }

  @Test
  void bytesInAnotherEncodingAreRefusedRatherThanGarbled() {
    byte[] latin = "title\nCafé\n".getBytes(ISO_8859_1);

    assertThatThrownBy(() -> Sample.read(folder, latin, Sample.NO_CHOICES))
        .hasMessageContaining("--encoding");
  }

  @Test
  void gzipIsReadAndACutOneIsRefused() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write("title\nCook\n".getBytes(UTF_8));
    }
    byte[] whole = bytes.toByteArray();
    byte[] cut = Arrays.copyOf(whole, whole.length - 4);

    assertThat(Sample.read(folder, whole, Sample.NO_CHOICES).rows())
        .containsExactly("2: {'title':'Cook'}");
    assertThatThrownBy(() -> Sample.read(folder, cut, Sample.NO_CHOICES))
        .hasMessageContaining("incomplete gzip");
    byte[] joined = Arrays.copyOf(whole, 2 * whole.length);
    System.arraycopy(whole, 0, joined, whole.length, whole.length);
    assertThat(Sample.read(folder, joined, Sample.NO_CHOICES).rows()).hasSize(3);
    joined[whole.length] ^= 1;
    assertThatThrownBy(() -> Sample.read(folder, joined, Sample.NO_CHOICES))
        .hasMessageContaining("damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "[%s]", "{\"hits\": {\"hits\": [%s]}}"})
  void aHitKeepsItsTextWhereverItFallsInTheReadersBuffers(String wrapper) throws IOException {
    List<String> sources =
        IntStream.range(0, 600)
            .mapToObj(n -> "{\"n\": 1e3,\"t\":\"\\u00e9😀" + "x".repeat(n * n % 9001) + "\" }")
            .toList();
    String hits =
        sources.stream()
            .map(source -> "{\"_id\":1,\"_source\" :" + source + "}")
            .collect(Collectors.joining(wrapper.equals("%s") ? "\n" : ",\r\n"));
    Path file = Files.writeString(folder.resolve("hits"), wrapper.replace("%s", hits));
    var rows = new ArrayList<FileRow>();

    new ListingFile(file, UTF_8, Shape.DETECTED).read("Reading", rows::add);

    assertThat(rows)
        .filteredOn(FileRow.Listing.class::isInstance)
        .map(row -> ((FileRow.Listing) row).stored())
        .isEqualTo(sources);
  }

  @Test
  void aSearchReplyThatLacksHitsIsReported() throws IOException {
    String page = "{'_shards':{'failed':%d},'hits':{'hits':[{'_id':'a','_source':{}}]}}\n";
    String text = (page.formatted(0) + page.formatted(1)).replace('\'', '"');

    assertThat(Sample.read(folder, text).rows()).anyMatch(row -> row.contains("is partial"));
  }

  @Test
  void aShardThatWasNotAskedCountsAsLacking() throws IOException {
    String page =
        "{'_shards':{'total':3,'successful':2,'failed':0},'hits':{'hits':[{'_id':'a','_source':{}}]}}";

    assertThat(Sample.read(folder, page.replace('\'', '"')).rows())
        .anyMatch(row -> row.contains("is partial"));
  }

  @Test
  void fieldsBesideASourceAreNotDropped() throws IOException {
    String rows = "{'_id':'a','_source':{},'sort':[1]}\n{'_id':'b','_source':{},'title':'Cook'}\n";

    assertThat(Sample.read(folder, rows.replace('\'', '"')).rows())
        .satisfiesExactly(
            hit -> assertThat(hit).isEqualTo("1: {}"),
            other -> assertThat(other).contains("title", "beside"));
  }

  private void assertRefused(String text, String cause) {
    assertThatThrownBy(() -> Sample.read(folder, text)).hasMessageContaining(cause);
  }
}
