package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later file of a feed is read as the first was. */
class FeedRecordIT {
  private static final String JOB_CITY = "<job:city>York</job:city>";
  private static final String FIRM_CITY = "<firm:city>Bath</firm:city>";

  private final TestCluster cluster = TestCluster.shared();

  @TempDir Path folder;

  @Test
  void aFeedThatGainsALikelierIdKeepsItsOwn() throws Exception {
    load("job_id,title,city\n7,Cook,York\n");

    load("id,job_id,title,city\n1,7,Chef,York\n", "--same-feed");

    assertThat(ids()).containsExactly("7");
  }

  @Test
  void theIdFieldIsGivenOnceButReplacesNothingUnasked() throws Exception {
    load("ref,title\nA,Cook\n", "--id-field=ref");
    load("ref,title\nA,Cook\nB,Vet\n");

    assertThatThrownBy(() -> load("ref,title\nA,Chef\n")).hasMessageContaining("--same-feed");
    assertThat(ids()).containsExactlyInAnyOrder("A", "B");
  }

  @Test
  void aFeedWithNoRecordKeepsItsIdsBesideALikeOne() throws Exception {
    load("id,ref,title\n1,A,Cook\n");
    forget();
    load("id,ref,title,pay\n9,B,Vet,30\n", "--id-field=ref");

    load("id,ref,title\n1,A,Cook\n");

    assertThat(ids()).containsExactlyInAnyOrder("1", "B");
  }

  @Test
  void twoFeedsWithTheSameFieldsAreToldApartByTheirRows() throws Exception {
    String first = "id,ref,title\n1,A,Cook\n2,B,Vet\n";
    String second = "id,ref,title\n1,X,Driver\n2,Y,Welder\n";
    load(first);
    load(second, "--id-field=ref");

    load(second.replace("Driver", "Courier"), "--same-feed");
    load(first.replace("Cook", "Chef"), "--same-feed");

    assertThatThrownBy(() -> load("id,ref,title\n1,X,Porter\n", "--same-feed"))
        .hasMessageContaining("'id' or 'ref'");
    assertThat(ids()).containsExactlyInAnyOrder("1", "2", "X", "Y");
    assertThat(source("1") + source("X")).contains("Chef", "Courier");
  }

  @Test
  void theLastRowStillWinsInAFeedWhoseIdWasNamed() throws Exception {
    load("ref,title,a,b,c\nA,Cook,1,2,3\n", "--id-field=ref");

    load("ref,title\nA,Baker\nA,Chef\n", "--same-feed");

    assertThat(ids()).containsExactly("A");
    assertThat(source("A")).contains("Chef");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFeedKeepsItsNamesakesBesideOneWhoseIdWasNamed(boolean recorded) throws Exception {
    String namesakes = "job_id,title,city\nB,Cook,York\nB,Cook,Hull\n";
    load(namesakes);
    if (!recorded) {
      forget();
    }
    load("job_id,title,city\nA,Vet,Bath\n", "--id-field=job_id");

    load(namesakes, "--same-feed");

    assertThat(source("B") + source("B~2")).contains("York", "Hull");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andIsAskedAboutItsFirstOnes(boolean recorded) throws Exception {
    String one = "job_id,title,city\nB,Cook,York\n";
    String two = one + "B,Cook,Hull\n";
    load(one);
    if (!recorded) {
      forget();
    }
    load("job_id,title,city\nA,Vet,Bath\n", "--id-field=job_id");

    assertThatThrownBy(() -> load(two, "--same-feed")).hasMessageContaining("--append");
    load(two, "--same-feed", "--append");

    assertThat(ids()).containsExactlyInAnyOrder("A", "B", "B~2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAFeedThatAlwaysHadSameFeed(boolean loadedBefore) throws Exception {
    String one = "job_id,title,city\nB,Cook,York\n";
    String two = one + "B,Cook,Hull\n";
    load("job_id,title,city\nA,Vet,Bath\n", "--id-field=job_id");
    if (loadedBefore) {
      load(one, "--same-feed");
    }

    assertThatThrownBy(() -> load(two, "--same-feed")).hasMessageContaining("--append");
    load(two, "--same-feed", "--append");

    assertThat(ids()).containsExactlyInAnyOrder("A", "B", "B~2");
  }

  @Test
  void andOneThatSharesARowWithIt() throws Exception {
    String shared = "job_id,title,city\nA,Vet,Bath\n";
    String own = shared + "B,Cook,York\n";
    load(shared, "--id-field=job_id");
    load(own);

    assertThatThrownBy(() -> load(own + "B,Cook,Hull\n", "--same-feed"))
        .hasMessageContaining("--append");
  }

  @Test
  void aColumnThatNamesEarlierListingsIsNoRivalOfTheId() throws Exception {
    load("id,original_id,title\n1,1,Cook\n2,2,Chef\n");

    load("id,original_id,title\n3,1,Cook again\n4,2,Chef again\n", "--same-feed");

    assertThat(ids()).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  @Test
  void ofTwoFieldsThatWereEqualTheUsualOneGivesTheIds() throws Exception {
    load("link,guid,title\na,a,Cook\n");
    forget();

    load("link,guid,title\na,a,Cook\nb-vet,b,Vet\n", "--same-feed");

    assertThat(ids()).containsExactlyInAnyOrder("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--id-field=job_id", "--content-ids"})
  void aFeedWhoseOwnIdsWereOverriddenIsNotDoubledUnderThem(String option) throws Exception {
    String row = "{'_id':{'$oid':'65a0'},'job_id':'A','title':'Cook'}\n".replace('\'', '"');
    load(row, option);

    assertThatThrownBy(() -> load(row, "--same-feed"))
        .hasMessageContaining(option.replace('=', ' '));
    load(row, option);
    load(row.replace("65a0", "65a1").replace("A", "B"));

    assertThat(ids()).hasSize(2).contains("65a1");
  }

  @Test
  void norIsItsNextCopyIfTheSampleHasOnlyNewRows() throws Exception {
    String row = "{'_id':{'$oid':'65a0'},'job_id':'A','title':'Cook'}\n".replace('\'', '"');
    load(row, "--id-field=job_id");

    assertThatThrownBy(() -> load(row.replace("65a0", "65a1").replace("A", "B"), "--same-feed"))
        .hasMessageContaining("--id-field job_id");
  }

  @Test
  void anOwnIdThatEqualsTheNamedOneNeedsNoOption() throws Exception {
    String row = "{'_id':'A','job_id':'A','title':'Cook'}\n".replace('\'', '"');
    load(row, "--id-field=job_id");

    load(row.replace("Cook", "Chef"), "--same-feed");

    assertThat(source("A")).contains("Chef");
  }

  @Test
  void anIndexWithASmallWindowCanBeSampled() throws Exception {
    send("PUT", "/jobs", "{'settings': {'max_result_window': 10}}");

    load("ref,title\nA,Cook\n", "--id-field=ref");

    assertThat(ids()).containsExactly("A");
  }

  @Test
  void aListingWithTheSameBoilerplateIsNoUnchangedRow() throws Exception {
    String second = "id,position,country,type\n1,Nurse,UK,Permanent\n";
    load("id,title,country,type\n1,Cook,UK,Permanent\n");
    load(second, "--content-ids");

    load(second, "--same-feed");
    assertThatThrownBy(() -> load(second.replace("Nurse", "Vet"), "--same-feed"))
        .hasMessageContaining("--id-field");

    assertThat(ids()).hasSize(2);
    assertThat(source("1")).contains("Cook");
  }

  @Test
  void aRowNumberIsNotTakenForTheIdThatItSometimesEquals() throws Exception {
    String file = "id,ref,title\n1,1,Cook\n2,3,Vet\n3,4,Nurse\n";
    load(file, "--id-field=ref");
    for (String copy : List.of(file, file.replace("Vet", "Chef").replace("Nurse", "Porter"))) {
      forget();
      load(copy, "--same-feed");
    }
    forget();

    assertThatThrownBy(() -> load("id,ref,title\n1,1,Baker\n3,9,Driver\n", "--same-feed"))
        .hasMessageContaining("from another field");

    assertThat(ids()).containsExactlyInAnyOrder("1", "3", "4");
    assertThat(source("3")).contains("Chef");
  }

  @Test
  void aRowWithoutTheFeedsIdIsNoProofOfIdsFromContent() throws Exception {
    load("ref,title\nA,Cook\n", "--id-field=ref");
    load("ref,title\nA,Cook\n,Porter\n");

    load("ref,title\nA,Chef\n,Porter\n", "--same-feed");
    forget();
    assertThatThrownBy(() -> load("ref,title\nA,Baker\n,Porter\n", "--same-feed"))
        .hasMessageContaining("--id-field");

    assertThat(ids()).hasSize(2);
    assertThat(source("A")).contains("Chef");
  }

  @Test
  void aLaterCopyTakesNoIdFieldThatNoListingHas() throws Exception {
    load("job_id,title\nA,Cook\n");
    forget();

    assertThatThrownBy(() -> load("id,job_id,title\n1,A,Chef\n", "--same-feed"))
        .hasMessageContaining("--id-field");
    load("id,job_id,title\n1,A,Cook\n", "--same-feed");

    assertThat(ids()).containsExactly("A");
  }

  @Test
  void recordedRowsAreAskedAboutOnceWhatHoldsThemRepeats() throws Exception {
    String one =
        "<stelle><ort>Bonn</ort>%s</stelle>"
            .formatted("<kontakt><title>Dr</title></kontakt>".repeat(2));
    load("<stellen>" + one + "</stellen>");

    assertThatThrownBy(() -> load("<stellen>" + one + one + "</stellen>"))
        .hasMessageContainingAll("'stellen.stelle'", "--rows");
  }

  @Test
  void aLostRecordDoublesNothing() throws Exception {
    load("ref,title\nA,Cook\nB,Vet\n", "--id-field=ref");
    forget();

    assertThatThrownBy(() -> load("ref,title\nA,Chef\n", "--same-feed"))
        .hasMessageContaining("--id-field");
    load("ref,title\nA,Chef\nB,Vet\n", "--same-feed");

    assertThat(ids()).containsExactlyInAnyOrder("A", "B");
  }

  @Test
  void anExportsTableIsNamedOnceAndNoOtherTakesItsPlace() throws Exception {
    String export = "<mysqldump><database name='jobs'>%s</database></mysqldump>";
    String table =
        "<table_data name='%s'><row><field name='id'>%d</field><field name='%s'>x</field></row></table_data>";
    String users = table.formatted("users", 1, "password");
    String first = export.formatted(table.formatted("jobs", 1, "title") + users);
    assertThatThrownBy(() -> load(first, "--rows=row")).hasMessageContaining("[users]");
    load(first, "--rows=jobs");

    load(export.formatted(users + table.formatted("jobs", 2, "title")));

    assertThatThrownBy(() -> load(export.formatted(users), "--id-field=id"))
        .hasMessageContaining("--rows");
    assertThat(source("1")).isEqualTo("{'id':'1','title':'x'}");
    assertThat(ids()).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void aNewKindOfListingIsNotPassedOver() throws Exception {
    String job = "<job><id>1</id><title>Cook</title></job>";
    load("<a>" + job + "</a>");

    assertThatThrownBy(() -> load("<a>" + job + "<top>" + job + "</top></a>"))
        .hasMessageContaining("a.top.job");
  }

  @Test
  void anotherFeedsRowsAreNotTakenOnTrust() throws Exception {
    String row = "<X><id>%d</id><title>Cook</title></X>";
    String both =
        "<a>"
            + row.formatted(1).replace("X", "row")
            + row.formatted(2).replace("X", "job")
            + "</a>";
    load(both, "--rows=row");
    load("<a>" + row.formatted(3).replace("X", "job") + "</a>", "--rows=job");
    String deeper = "<a><row>" + row.formatted(4).replace("X", "row").repeat(2) + "</row></a>";

    assertThatThrownBy(() -> load(both)).hasMessageContaining("--rows");
    assertThatThrownBy(() -> load(deeper)).hasMessageContaining("a.row.row");
    assertThat(ids()).containsExactlyInAnyOrder("1", "3");
  }

  @Test
  void anElementAndAnAttributeOfOneNameAreToldApartByTheUser() throws Exception {
    String first = "<jobs><job id='1'><title>Cook</title></job></jobs>";
    String second = "<jobs><job id='1'><id>B</id><title>Vet</title></job></jobs>";
    load(first);
    assertThatThrownBy(() -> load(second, "--id-field=id")).hasMessageContaining("id_attribute");
    load(second, "--type=id_attribute=keyword");

    load(second);
    load(first);

    assertThat(ids()).containsExactlyInAnyOrder("1", "B");
  }

  @Test
  void oneOddElementChangesNoOtherListing() throws Exception {
    String usual = "<at lat='51.5' lon='-0.1'/><firm id='7'/>";
    load(rss("a", usual));
    String before = source("a");

    load(rss("a", usual + "</item><item><guid>b</guid><at>N/A</at>"));
    assertThatThrownBy(() -> load(rss("a", "<firm id='7'><logo>x</logo></firm>"), "--same-feed"))
        .hasMessageContaining("--type firm=");

    assertThat(source("a")).isEqualTo(before);
  }

  @Test
  void aNewListOfAPageIsNotPassedOver() throws Exception {
    String page =
        "{'data':{'jobs':[{'id':1,'title':'Cook'}],'%s':[{'id':2,'title':'Vet'}]}}"
            .replace('\'', '"');
    load(page.formatted("expiredJobs"), "--rows=data.jobs");
    load(page.formatted("expiredJobs"));

    assertThatThrownBy(() -> load(page.formatted("featuredJobs")))
        .hasMessageContaining("featuredJobs");
  }

  @Test
  void theListOfAPageIsNamedOnce() throws Exception {
    String page = "{'title':'Board','jobs':[{'id':%d,'title':'Cook'}]}".replace('\'', '"');
    assertThatThrownBy(() -> load(page.formatted(1))).hasMessageContaining("--rows");
    load(page.formatted(1), "--rows=jobs");

    load(page.formatted(2));

    assertThat(ids()).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void anotherNamespaceDoesNotFillTheFeedsOwnField() throws Exception {
    load(rss("a", "<city>York</city>"));

    load(rss("b", FIRM_CITY));
    load(rss("c", FIRM_CITY).replace("firm:city", "ns0:city").replace(":firm=", ":ns0="));

    assertThat(source("b")).isEqualTo("{'guid':'b','firm_city':'Bath'}");
    assertThat(source("c")).isEqualTo("{'guid':'c','firm_city':'Bath'}");
  }

  /** Release 0.3.0 gave the name without its prefix to the first element that wanted it. */
  @Test
  void anIndexThatHasANameWithoutItsPrefixKeepsIt() throws Exception {
    send("PUT", "/jobs/_doc/a", "{'guid':'a','city':'York','firm_city':'Bath'}");

    load(rss("b", FIRM_CITY + JOB_CITY));

    assertThat(source("b")).isEqualTo("{'guid':'b','firm_city':'Bath','city':'York'}");
  }

  @Test
  void neitherAnEmptyElementNorANewPlainOneTakesItAway() throws Exception {
    send("PUT", "/jobs/_doc/a", "{'guid':'a','city':'York'}");
    String plain = rss("c", JOB_CITY + "<city>Ely</city>");
    assertThatThrownBy(() -> load(plain)).hasMessageContaining("--type city_element=");

    load(rss("b", "<firm:city/>" + JOB_CITY));
    load(plain, "--type=city_element=text");

    assertThat(source("b")).isEqualTo("{'guid':'b','city':'York'}");
    assertThat(source("c")).isEqualTo("{'guid':'c','city':'York','city_element':'Ely'}");
  }

  @Test
  void anIndexThatOnlyStoresTheNameKeepsItToo() throws Exception {
    send("PUT", "/jobs", "{'mappings': {'dynamic': false}}");
    send("PUT", "/jobs/_doc/a?refresh=true", "{'guid':'a','city':'York','site':{'n':'x'}}");

    load(rss("b", JOB_CITY + "<site n='y'/>"));

    assertThat(source("b")).isEqualTo("{'guid':'b','city':'York','site':{'n':'y'}}");
  }

  @Test
  void ifTwoElementsMayOwnItTheUserSaysWhich() throws Exception {
    send("PUT", "/jobs/_doc/a", "{'guid':'a','city':'York'}");
    assertThatThrownBy(() -> load(rss("b", FIRM_CITY + JOB_CITY)))
        .hasMessageContaining("--type firm_city=");
    load(rss("b", FIRM_CITY + JOB_CITY), "--type=firm_city=keyword");

    load(rss("c", FIRM_CITY + JOB_CITY));

    assertThat(source("c")).isEqualTo("{'guid':'c','firm_city':'Bath','city':'York'}");
  }

  @Test
  void anElementThatIsEmptyAtFirstCanHaveTextLater() throws Exception {
    load(rss("a", "<pay unit='hour'/>"));

    load(rss("b", "<pay unit='hour'>14</pay>"));

    assertThat(source("b")).isEqualTo("{'guid':'b','pay':14,'pay_unit':'hour'}");
  }

  @Test
  void textJoinsAnObjectOfTheIndex() throws Exception {
    load(rss("a", "<pay><from>12</from></pay>"));

    load(rss("b", "<pay>On request</pay>"));

    assertThat(source("b")).isEqualTo("{'guid':'b','pay':{'text':'On request'}}");
  }

  @Test
  void textThatIsNowReadBetterKeepsTheIdsThatRelease030Made() throws Exception {
    load("<jobs><job><title>Cook</title><d><![CDATA[<b>x</b>]]><br/>y</d></job></jobs>");
    load("<jobs><job><title>Children&#146;s nurse &#128;4</title></job></jobs>", "--append");

    assertThat(ids()).containsExactlyInAnyOrder("26f4100dd60e9f44", "c697bf19da4d3c42");
  }

  private static String rss(String guid, String fields) {
    return "<rss xmlns:job='urn:job' xmlns:firm='urn:firm'><channel><item><guid>%s</guid>%s</item></channel></rss>"
        .formatted(guid, fields);
  }

  private void load(String text, String... options) throws Exception {
    Path file = Files.writeString(folder.resolve("feed"), text);
    Stream<Object> usual = Stream.of(file, "--url=" + cluster.url(), "--index=jobs");
    InProcess.run(new LoadCommand(), Stream.concat(usual, Stream.of(options)).toArray());
  }

  /** Leaves the index as release 0.3.0 or a user who is not the admin would. */
  private void forget() {
    send("PUT", "/jobs/_mapping", "{'_meta': {}}");
  }

  private List<String> ids() {
    return send("GET", "/jobs/_export", "").path("listings").findValuesAsText("_id");
  }

  private String source(String id) {
    return send("GET", "/jobs/_source/" + id, "").toString().replace('"', '\'');
  }

  private JsonNode send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"')).orThrow().json();
  }
}
