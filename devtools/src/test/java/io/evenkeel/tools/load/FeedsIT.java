package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which listing a row of a feed becomes, and which it may replace. */
class FeedsIT {
  private final TestCluster cluster = TestCluster.shared();

  @TempDir Path folder;

  @Test
  void oneOtherListingAnywhereUnderTheFilesIdsRefusesIt() throws Exception {
    String nurses =
        IntStream.range(0, 700)
            .mapToObj(id -> id + ",Night nurse,St Mary's Hospital\n")
            .collect(Collectors.joining("", "id,title,firm\n", ""));
    load(nurses + "700,Porter,St Mary's Hospital\n");

    assertThatThrownBy(() -> load(nurses + "701,Cook,Diner\n700,Driver,St Mary's Hospital\n"))
        .hasMessageContainingAll("line 703", "--content-ids");

    assertThat(source("700")).contains("Porter");
    assertThat(cluster.send("GET", "/jobs/_doc/701", "").status()).isEqualTo(404);
  }

  @Test
  void aSentenceThatEveryRowHasMakesNoTwoAlike() throws Exception {
    String row =
        ",%1$s,%2$s,We are an employer of equal opportunity with homes all over the country\n";
    String feed =
        IntStream.range(0, 9)
            .mapToObj(id -> id + row)
            .collect(Collectors.joining("", "id,title,city,about\n", ""));
    load(feed.formatted("Registered nurse", "Leeds"));

    assertThatThrownBy(() -> load(feed.formatted("Dental nurse", "Bristol")))
        .hasMessageContaining("other listings");
  }

  @Test
  void aListingWhoseTextWasEditedIsStillTheSameListing() throws Exception {
    String row = "id,title,text\n1,Cook,We need somebody to make lunch for %s pupils every day\n";
    load(row.formatted("forty"));

    load(row.formatted("fifty"), "--same-feed");

    assertThat(source("1")).contains("fifty");
  }

  @Test
  void rowsThatShareAnIdKeepTheirListingsWhateverTheirOrder() throws Exception {
    String headings = "job_id,title,city,pay\n";
    load(headings + "7,Nurse,Denver,1\n7,Nurse,Boston,2\n7,Nurse,Austin,3\n");

    load(headings + "7,Nurse,Austin,4\n7,Nurse,Boston,2\n", "--same-feed");

    assertThat(source("7")).contains("Denver");
    assertThat(source("7~2")).contains("Boston");
    assertThat(source("7~3")).contains("Austin", "4");
    assertThat(ids()).hasSize(3);
  }

  @Test
  void aRowFindsItsListingPastAnyNumberOfDeletedNamesakes() throws Exception {
    String headings = "job_id,title,city\n";
    load(
        IntStream.rangeClosed(1, 40)
            .mapToObj(n -> "7,Nurse,City " + n + "\n")
            .collect(Collectors.joining("", headings, "")));
    for (int n = 1; n < 40; n++) {
      cluster.send("DELETE", "/jobs/_doc/" + (n == 1 ? "7" : "7~" + n), "").orThrow();
    }

    load(headings + "7,Nurse,City 40\n");
    load(headings + "7,Night nurse,City 40\n", "--same-feed");

    assertThat(cluster.send("GET", "/jobs/_doc/7", "").status()).isEqualTo(404);
    assertThat(source("7~40")).contains("Night nurse");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'properties':{'places':{'type':'nested'}}}",
        "{'properties':{'places':{'type':'object'}}}",
        "{'properties':{'places':{'type':'nested','properties':{'name':{'type':'text'}}}}}",
        "{'dynamic':'strict','properties':{'places':{'type':'object','dynamic':true}}}"
      })
  void theFieldsOfEveryOpenObjectAreTyped(String mappings) throws Exception {
    cluster.send("PUT", "/jobs", ("{'mappings':" + mappings + "}").replace('\'', '"')).orThrow();

    load(
        """
        {"places":[{"pay":20,"zip":1,"at":{"lat":1.5,"lon":2.5}}]}
        {"places":[{"pay":22.5,"zip":2}]}
        """,
        "--rows=.",
        "--type=places.zip=keyword",
        "--type=places=" + (mappings.contains("object") ? "object" : "nested"));

    var places =
        cluster.send("GET", "/jobs/_mapping", "").json().findPath("places").path("properties");
    assertThat(Stream.of("pay", "zip", "at").map(name -> places.path(name).path("type").asText()))
        .containsExactly("double", "keyword", "geo_point");
  }

  @Test
  void aTypeThatTheIndexCannotGainIsRefused() {
    cluster.send("PUT", "/jobs", "{\"mappings\":{\"dynamic\":false}}").orThrow();

    assertThatThrownBy(() -> load("{\"pay\":1}", "--type=pay=double"))
        .hasMessageContainingAll("--type", "pay");
  }

  @Test
  void aStandardTextMakesNoTwoEmployersListingsOne() throws Exception {
    String feed =
        "id,title,firm,text\n1,%s nurse,%s,You will assess patients and plan their care on a busy ward\n";
    load(feed.formatted("Staff", "St Mary"));

    assertThatThrownBy(() -> load(feed.formatted("Night", "Infirmary")))
        .hasMessageContainingAll("other listings", "--same-feed");

    assertThat(source("1")).contains("St Mary");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'_id':1,'title':'%s'}", "{'_id':1,'_source':{'title':'%s'}}"})
  void contentIdsOutrankARowsOwn(String row) throws Exception {
    load(row.replace('\'', '"').formatted("Nurse"));

    load(row.replace('\'', '"').formatted("Cook"), "--content-ids");

    assertThat(source("1")).contains("Nurse");
    assertThat(ids()).hasSize(2);
  }

  /** The first id of each row is the one that ed300521 gave it, and the second 2e4dda70's. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'title':'Nurse','pay':[{},1]} | 724ab3cb4374fd4a | 2da6e87a358dc7af
          {'title':'Nurse','raw':'n/a'} | f35465bb54097574 | 89453a725a83c54
          {'title':'Nurse','Publ.':'31.01.2024'} | c42659d641e9a5c5 | cde61e252f4a9425
          {'title':'Nurse','pay':'007'} | 4bdb132c730ebdfe | 7692dcdcf18d4ede
          {'title':'Nurse','pay':'12','open':'true','seen':'31.01.2024'} | afa52b2748abd733 | afa52b2748abd733
          """)
  void aRowKeepsTheIdThatAnEarlierReleaseMadeOfIt(String row, String former, String present)
      throws Exception {
    String mappings =
        "{'mappings':{'properties':{'pay':{'type':'long','ignore_malformed':true},'raw':{'type':'object','enabled':false}}}}";
    cluster.send("PUT", "/jobs", mappings.replace('\'', '"')).orThrow();
    cluster.send("PUT", "/jobs/_doc/" + former, "{}").orThrow();

    load(row.replace('\'', '"'));
    assertThat(ids()).containsExactly(former);

    cluster.send("DELETE", "/jobs/_doc/" + former, "").orThrow();
    load(row.replace('\'', '"'));
    assertThat(ids()).containsExactly(present);
  }

  @Test
  void aRowThatAnEarlierLoadDoubledIsReported() throws Exception {
    String row = "{\"title\":\"Nurse\",\"Publ.\":\"31.01.2024\"}";
    load(row);
    cluster.send("PUT", "/jobs/_doc/c42659d641e9a5c5", "{}").orThrow();

    assertThatThrownBy(() -> load(row)).hasMessageContaining("not loaded: 1;");
  }

  @Test
  void aRowTakesNoFormerIdThatIsAnotherRowsOwn() throws Exception {
    load("title,pay\nNurse,7\n");

    load("title,pay\nNurse,007\nNurse,7\n");

    assertThat(ids()).hasSize(2);
  }

  /** The listings are as 7b49efde stored these rows, under the ids that it gave them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          text;pay/a\\nb;\\N/ | {'text':'a\\\\nb'} | 9da70fec50b9730f | a\\nb
          id;text;pay/7;a\\nb;\\N/ | {'id':'7','text':'a\\\\nb'} | 7 | a\\nb
          text;room/a;12E3/ | {'text':'a','room':1.2E+4} | 892d3d1a4f8adbca | 12E3
          text;seen/a;5 Mar 2026 9:30 EST/ | {'text':'a','seen':'5 Mar 2026 9:30 EST'} | 53132a09dd4a16cf | 2026-03-05T
          """)
  void aRowThatIsNowReadOtherwiseReplacesItsListing(
      String table, String stored, String id, String now) throws Exception {
    String mappings =
        "{'mappings':{'properties':{'room':{'type':'double'},'seen':{'type':'date','ignore_malformed':true}}}}";
    cluster.send("PUT", "/jobs", mappings.replace('\'', '"')).orThrow();
    cluster.send("PUT", "/jobs/_doc/" + id, stored.replace('\'', '"')).orThrow();

    load(table.replace(';', '\t').replace('/', '\n'));
    load(table.replace(';', '\t').replace('/', '\n'));

    assertThat(ids()).containsExactly(id);
    assertThat(source(id)).contains(now);
  }

  @Test
  void aNewRowWithoutAnIdIsAskedAboutIfItMayBeAnEdit() throws Exception {
    load(towns(1, 1_500, "Nurse"));
    load("title,pay\nCook,1\n");
    load("title,pay\nCook,1\nVet,2\n");
    load("title,pay\nVet,2\n");

    assertThatThrownBy(() -> load("title,pay\nCook,1\nVet,3\n"))
        .hasMessageContainingAll("line 3", "--append");
    assertThat(cluster.send("GET", "/jobs/_count", "").json().path("count").asInt())
        .isEqualTo(1_502);

    load("title,pay\nCook,1\nVet,3\n", "--append");
    load("title,pay\nVet,4\n", "--content-ids");
    assertThat(cluster.send("GET", "/jobs/_count", "").json().path("count").asInt())
        .isEqualTo(1_504);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--same-feed", "--id-field=_id"})
  void aHitReplacesAnotherListingOnlyIfTheUserSaysSo(String option) throws Exception {
    String hit = "{\"_index\":\"%s\",\"_id\":\"%d\",\"_source\":{\"title\":\"%s\"}}\n";
    String norway = hit.formatted("no", 1, "Cook") + hit.formatted("no", 1, "Chef");
    String sweden = hit.formatted("se", 2, "Vet") + hit.formatted("se", 1, "Nurse");
    load(norway);
    load(norway);

    assertThatThrownBy(() -> load(sweden)).hasMessageContainingAll("line 2", "--same-feed");
    assertThat(ids()).containsExactly("1");
    assertThat(source("1")).contains("Chef");

    load(sweden, option);
    assertThat(source("1")).contains("Nurse");
  }

  @Test
  void aHigherExternalVersionDoesNotShowThatItIsTheSameListing() throws Exception {
    String hit =
        "{\"_index\":\"%s\",\"_id\":\"1\",\"_version\":%d,\"_source\":{\"title\":\"%s\"}}\n";
    load(hit.formatted("no", 5, "Cook"), "--external-versions");
    load(hit.formatted("no", 4, "Stale"), "--external-versions");

    assertThatThrownBy(() -> load(hit.formatted("se", 6, "Vet"), "--external-versions"))
        .hasMessageContainingAll("line 1", "--same-feed");
    assertThat(source("1")).contains("Cook");

    load(hit.formatted("no", 6, "Chef"), "--external-versions", "--same-feed");
    assertThat(source("1")).contains("Chef");
  }

  @Test
  void anOddObjectLoadsOnceTheUserCallsItAListing() throws Exception {
    String feed =
        "{'id':1,'title':'Cook','city':'Ely'}\n{'id':2,'title':'Vet','a':1,'b':2}\n{'id':3,'title':'Chef','city':'York'}\n"
            .replace('\'', '"');
    assertThatThrownBy(() -> load(feed)).hasMessageContaining("not loaded: 1");
    load(feed, "--no-notices");
    assertThat(ids()).containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void anotherCalendarIsNotLoadedIntoADateField() throws Exception {
    load("id,posted\n1,2026-03-15\n");

    assertThatThrownBy(() -> load("id,posted\n2,15/03/2569\n"))
        .hasMessageContainingAll("'15/03/2569' on line 2", "--type posted=date");
    assertThat(ids()).containsExactly("1");
  }

  @Test
  void aNewIndexTakesItsTemplatesFields() throws Exception {
    String template =
        """
        {"index_patterns": ["jobs"], "template": {
          "settings": {"analysis": {"analyzer": {"own": {"type": "english"}}}},
          "mappings": {"properties": {"grade": {"type": "keyword"}, "jobType": {"type": "keyword"},
            "at": {"type": "geo_point"}}}}}""";
    String feed = "id,grade,jobType,at.lat,at.lon,posted\n1,1.100,Full Time,59.9,10.7,%s\n";
    String definition = "--definition=" + Files.writeString(folder.resolve("definition"), "{}");
    cluster.send("PUT", "/_index_template/feeds", template).orThrow();
    try {
      assertThatThrownBy(() -> load(feed.formatted("1/2/2026")))
          .hasMessageContaining("--date-order");
      assertThat(cluster.send("GET", "/jobs", "").status()).isEqualTo(404);

      load(feed.formatted("31/1/2026"), definition);
      assertThat(source("1").replace('"', '\''))
          .contains("'grade':'1.100','jobType':'Full Time','at':{'lat':59.9,'lon':10.7}");
      load(feed.formatted("31/1/2026"), definition);
    } finally {
      cluster.send("DELETE", "/_index_template/feeds", "").orThrow();
    }

    assertThat(cluster.send("GET", "/jobs/_mapping", "").json().findValuesAsText("type"))
        .containsExactlyInAnyOrder("keyword", "keyword", "keyword", "geo_point", "date");
  }

  @Test
  void theIdFieldIsTheOneThatWasNamed() throws Exception {
    load("id,_id,title\n1,a,Nurse\n1,b,Cook\n", "--id-field=_id");
    load("{\"_id\": \"c\", \"id\": 1}\n{\"_id\": \"d\", \"id\": 1}\n", "--id-field=_id");

    assertThat(ids()).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @Test
  void aNamedIdIsSpelledAsAGuessedOneAndAPlaceholderIsNone() throws Exception {
    load("job_id,title\n101.0,Nurse\n");

    assertThatThrownBy(
            () -> load("job_id,title\n101.0,Nurse\nNaN,Cook\nNaN,Baker\n", "--id-field=job_id"))
        .hasMessageContaining("not loaded: 2;");

    assertThat(ids()).containsExactly("101");
  }

  @Test
  void codesKeepTheirSpellingInAFieldThatIsANumberAlready() throws Exception {
    load("id,plz,nace,code\n1,80331,10.5,1\n", "--type=code=long");

    load("id,plz,nace,code\n2,01067,01.10,12E3\n3,50667,10.5,7\n");

    assertThat(source("2")).contains("\"01067\"", "\"01.10\"", "\"12E3\"");
    assertThat(source("3")).contains(":50667");
  }

  @Test
  void headingsFillTheFieldsThatTheIndexHas() throws Exception {
    String definition =
        """
        {"mappings": {"dynamic": "strict", "properties": {"ID": {"type": "keyword"},
          "jobTitle": {"type": "text"}, "@seen": {"type": "date"},
          "pay": {"properties": {"min": {"type": "long"}}}}}}
        """;
    Path file = Files.writeString(folder.resolve("definition"), definition);

    load("ID,jobTitle,@seen,pay.min\n1,Nurse,31.01.2026,5\n", "--definition=" + file);
    load("2,\"Nurse,31.01.2026,5\n", "--columns=id,JOBTITLE,@seen,pay.min", "--no-quotes");

    assertThat(source("1").replace('"', '\''))
        .isEqualTo("{'ID':'1','jobTitle':'Nurse','@seen':'2026-01-31','pay':{'min':5}}");
    assertThat(source("2")).contains("\"jobTitle\":\"\\\"Nurse\"");
  }

  @Test
  void twoColumnsFillAMappedPoint() throws Exception {
    String definition = "{\"mappings\": {\"properties\": {\"at\": {\"type\": \"geo_point\"}}}}";
    Path file = Files.writeString(folder.resolve("definition"), definition);

    load("id;at.lat;at.lon\n1;51,5;-0,1\n2;;\n", "--definition=" + file);
    load("id,at.lat,at.lng\n3,51.5,-0.1\n");

    assertThat(source("1")).contains("\"at\":{\"lat\":51.5,\"lon\":-0.1}");
    assertThat(source("3")).contains("\"at_lat\":51.5");
  }

  @Test
  void keysThatEndInADotAreTypedAndRespelled() throws Exception {
    load(
        """
        {"Ref No.":"2024-01-15","Sal.":"n/a","Publ.":"31.01.2024","Dept.":{"Tel.":"1"}}
        {"Ref No.":"A7","Sal.":"10,5","Publ.":"15.02.2024","Dept.":{"Tel.":"2"}}
        """,
        "--id-field=Ref No",
        "--decimal-mark=comma",
        "--type=Dept.Tel.=keyword");

    assertThat(source("A7").replace('"', '\''))
        .isEqualTo("{'Ref No.':'A7','Sal.':10.5,'Publ.':'2024-02-15','Dept.':{'Tel.':'2'}}");
  }

  @Test
  void noGuessedTypeCostsARow() throws Exception {
    String second =
        """
        {"id":2,"grid":"POINT (430120 433560)","far":{"lat":433560,"lon":1},"half":{"lat":1,"lon":null},\
        "shape":{"type":"Site","coordinates":[1,2]},"firm":"Acme","at":"Remote","pay.min":1,"n":1e999}""";

    load(
        """
        {"id":1,"grid":"POINT (1 2)","far":{"lat":1,"lon":2},"half":{"lat":1,"lon":2},"city":"York",\
        "firm":{"name":"Acme"},"at":{"lat":1,"lon":2},"pay":5}
        {"id":3,"city":{},"firm":["-",{"name":"Acme"}]}
        """
            + second);
    load("{\"id\":4,\"firm\":\"-\",\"at\":{\"town\":\"Ely\"}}");

    assertThat(ids()).containsExactlyInAnyOrder("1", "2", "3", "4");
    assertThat(source("2")).isEqualTo(second);
    assertThat(source("4")).contains("\"-\"", "Ely");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_index", "_routing"})
  void aHitIsReportedIfAnotherListingHasTakenItsId(String key) {
    String hit = "{'" + key + "':'%1$s','_id':'%2$s','_version':1,'_source':{'board':'%1$s'}}\n";
    String hits =
        hit.formatted("no", 1)
            + hit.formatted("se", 1)
            + hit.formatted("se", 2)
            + hit.formatted("no", 1);

    assertThatThrownBy(() -> load(hits.replace('\'', '"'), "--external-versions"))
        .hasMessageContaining("not loaded: 1;");

    assertThat(source("1")).contains("no");
    assertThat(ids()).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void aDefinitionThatGoesOnToAnotherIndexIsRefused() throws Exception {
    Path two = Files.writeString(folder.resolve("index.json"), "{},\"jobs-se\":{}");

    assertThatThrownBy(() -> load("id,title\n1,Cook\n", "--definition=" + two))
        .hasMessageContaining("is not one JSON object");
  }

  @Test
  void aRowFindsItsListingPastManyNamesakesThatTheFileLacks() throws Exception {
    load(towns(1, 40, "Nurse"));

    load(towns(21, 40, "Nurse"));
    load(towns(31, 40, "Night nurse"), "--same-feed");

    assertThat(ids()).hasSize(40);
    assertThat(source("7")).contains("\"Town 1\"");
    assertThat(source("7~31")).contains("Town 31", "Night nurse");
  }

  @Test
  void aRowWithTooManyNamesakesToCompareReplacesNone() throws Exception {
    load(towns(1, 4_100, "Nurse"));

    assertThatThrownBy(() -> load(towns(4_100, 4_100, "Cook"), "--same-feed"))
        .hasMessageContaining("too many to compare");

    assertThat(source("7")).contains("Nurse");
  }

  @Test
  void aLaterCopyOfATableWithTwoColumnsOfIdsKeepsThePickedOnes() throws Exception {
    load("id,_id,city\n7,a,Hull\n7,b,York\n", "--same-feed");

    assertThat(ids()).containsExactlyInAnyOrder("7", "7~2");
  }

  @Test
  void rowsAreComparedInTheFieldsThatTheMappingExcludesToo() throws Exception {
    cluster
        .send("PUT", "/jobs", "{\"mappings\": {\"_source\": {\"excludes\": [\"city\", \"rank\"]}}}")
        .orThrow();
    String feed = "id,title,city\n1,Cook,York\n1,Cook,Hull\n";
    load(feed);
    load(feed);
    load("id,title,city\n1,Cook,Hull\n", "--same-feed");
    cluster.send("POST", "/jobs/_update/1", "{\"doc\": {\"rank\": 3}}").orThrow();

    assertThatThrownBy(() -> load(feed)).hasMessageContaining("other listings");

    JsonNode stored = cluster.send("GET", "/jobs/_export", "").json();
    assertThat(stored.findValuesAsText("city")).containsExactlyInAnyOrder("York", "Hull");
    assertThat(stored.findValuesAsText("rank")).containsExactly("3");
  }

  @Test
  void aFeedsOwnIdGoesBeforeOneOfAnotherNamespace() throws Exception {
    load(rss("a1", "900", "a2", "901"));

    load(rss("a3", "900", "a2", "901"), "--same-feed");

    assertThat(ids()).containsExactlyInAnyOrder("a1", "a2", "a3");
  }

  @Test
  void anIndexThatHasIdsFromTheOtherNamespaceKeepsThemAndLosesNoListing() throws Exception {
    load(rss("a1", "900", "a2", "901"), "--id-field=id");
    load(rss("a1", "900", "a2", "901", "a3", "902"));

    assertThatThrownBy(() -> load(rss("a4", "900", "a2", "901"), "--same-feed"))
        .hasMessageContaining("--id-field id");

    assertThat(ids()).containsExactlyInAnyOrder("900", "901", "902");
    assertThat(source("900")).contains("a1");
  }

  @Test
  void aGuidThatHappensToBeItsEmployersIdChangesNothing() throws Exception {
    load(rss("1", "1", "2", "7", "3", "8"));

    load(rss("1", "1", "2", "7", "3", "8", "4", "9"));

    assertThat(ids()).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  @Test
  void norDoesAnotherFileWhoseIdsHaveThatName() throws Exception {
    load(rss("a1", "900", "a2", "901"));
    load("id,title\n7,Vet\n8,Cook\n");

    load(rss("a1", "900", "a2", "901"));

    assertThat(ids()).containsExactlyInAnyOrder("a1", "a2", "7", "8");
  }

  /** Takes each item's guid, and then its employer's id. */
  private static String rss(String... ids) {
    String item = "<item><guid>%s</guid><title>Cook</title><company:id>%s</company:id></item>";
    return "<rss xmlns:company='urn:company'><channel>%s</channel></rss>"
        .formatted(item.repeat(ids.length / 2).formatted((Object[]) ids));
  }

  private static String towns(int first, int last, String title) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(n -> "7," + title + ",Town " + n + "\n")
        .collect(Collectors.joining("", "job_id,title,city\n", ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'_id':'nan','n':1}/{'_id':'nan','n':2}/{'_id':'a','n':3} | not loaded: 2;",
        "{'update':{'_id':'1'}}/{'doc':{'title':'Cook'}} | is a _bulk action",
        "_id,id,title/a,1,Cook | --id-field _id",
        "title,areas/Cook,'101,102,103'/Nurse,205 | could be a number or a list"
      })
  void aFileThatWouldLoadAsOtherListingsIsReported(String lines, String report) {
    assertThatThrownBy(() -> load(lines.replace('\'', '"').replace('/', '\n')))
        .hasMessageContaining(report);
  }

  private void load(String text, String... options) throws Exception {
    Path file = Files.writeString(folder.resolve("feed"), text);
    Stream<Object> usual = Stream.of(file, "--url=" + cluster.url(), "--index=jobs");
    InProcess.run(new LoadCommand(), Stream.concat(usual, Stream.of(options)).toArray());
  }

  private String source(String id) {
    return cluster.send("GET", "/jobs/_source/" + id, "").orThrow().text();
  }

  private List<String> ids() {
    return cluster.send("GET", "/jobs/_export", "").json().findValuesAsText("_id");
  }
}
