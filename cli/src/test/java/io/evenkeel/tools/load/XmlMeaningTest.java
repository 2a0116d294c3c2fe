package io.evenkeel.tools.load;

import static io.evenkeel.tools.load.Readings.writtenUnlessRefused;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An XML feed loads as its publisher meant it, or {@code load} asks. */
class XmlMeaningTest {
  private static final String ROW = "<row><id>1</id><title>Cook</title></row>";
  private static final String NOTICE =
      "<row><id>0</id><title>Terms</title><%1$s>Name us</%1$s></row>";

  @TempDir Path folder;

  @Test
  void windowsSignsUnderALabelOfLatin1AreNotLost() throws IOException {
    String feed =
        "<?xml version='1.0' encoding='%s'?><jobs><job><title>Maître, 19 € an hour</title></job></jobs>";
    Charset windows = Charset.forName("windows-1252");
    List<String> meant =
        Sample.read(folder, feed.formatted(windows).getBytes(windows), Sample.NO_CHOICES).rows();
    assertThat(meant).containsExactly("1: {'title':'Maître, 19 € an hour'}");

    byte[] mislabelled = feed.formatted("ISO-8859-1").getBytes(windows);

    assertThat(
            writtenUnlessRefused(
                "--encoding", () -> Sample.read(folder, mislabelled, Sample.NO_CHOICES)))
        .as("the text")
        .isSubsetOf(meant);
  }

  @Test
  void groupsAreNoListingsWhateverTheirJobsAreCalled() throws IOException {
    String feed =
        """
        <feed>
        <employer><title>Alder Care</title>
          <X><id>1</id><title>Nurse</title><city>Leeds</city></X>
          <X><id>2</id><title>Porter</title><city>Hull</city></X></employer>
        <employer><title>Birch Foods</title>
          <X><id>3</id><title>Baker</title><city>York</city></X>
          <X><id>4</id><title>Packer</title><city>York</city></X></employer>
        </feed>""";
    assertThat(writtenUnlessRefused("--rows", () -> read(feed.replace("X", "job")))).isEmpty();

    assertThat(writtenUnlessRefused("--rows", () -> read(feed.replace("X", "item"))))
        .as("the groups taken for listings")
        .noneMatch(row -> row.contains("Nurse") && row.contains("Porter"));
  }

  @Test
  void htmlInCapitalsIsText() throws IOException {
    String feed = "<jobs><job><title>Cook</title><about>%s</about></job></jobs>";
    String html = "<p>We offer</p><ul><li>meals</li></ul>";
    assertThat(read(feed.formatted(html)).rows())
        .containsExactly("1: {'title':'Cook','about':'" + html + "'}");

    assertThat(read(feed.formatted("<P>We offer</P><UL><LI>meals</LI></UL>")).rows().getFirst())
        .as("the description")
        .isEqualToIgnoringCase("1: {'title':'Cook','about':'" + html + "'}");
  }

  @Test
  void strayTextInOneJobLeavesTheOthersObjectsAlone() throws IOException {
    String jobs =
        "<job><title>Cook</title><pay><from>12</from><to>15</to></pay></job>"
            + "<job><title>Vet</title><pay><from>30</from><to>45</to></pay></job>";
    List<String> alone = read("<jobs>" + jobs + "</jobs>").rows();
    assertThat(alone).hasSize(2).startsWith("1: {'title':'Cook','pay':{'from':12,'to':15}}");

    String odd = "<job><title>Chief</title><pay>On request<from/><to/></pay></job>";

    assertThat(writtenUnlessRefused("pay", () -> read("<jobs>" + jobs + odd + "</jobs>")))
        .filteredOn(row -> !row.contains("Chief"))
        .as("the other jobs")
        .isSubsetOf(alone);
  }

  @Test
  void anItemsFieldsDoNotDependOnTheItemsBeforeIt() throws IOException {
    String feed = "<rss xmlns:site='urn:site' xmlns:firm='urn:firm'><channel>%s</channel></rss>";
    String cook =
        "<item><title>Cook</title><site:town>Bath</site:town><firm:town>Leeds</firm:town></item>";
    String remote = "<item><title>Tutor</title><firm:town>Hull</firm:town></item>";
    List<String> first = read(feed.formatted(cook + remote)).rows();
    List<String> next = read(feed.formatted(remote + cook)).rows();
    assertThat(List.of(first.getFirst(), next.getLast()))
        .allSatisfy(row -> assertThat(row).contains("Cook", "Bath", "Leeds"));

    assertThat(next.getLast()).as("the unchanged item").isEqualTo(first.getFirst());
  }

  @Test
  void anExportsOtherTablesAreNoListings() throws IOException {
    String export = "<pma_xml_export><database name='board'>%s</database></pma_xml_export>";
    String row =
        "<table name='%s'><column name='id'>%d</column><column name='%s'>%s</column></table>";
    String jobs =
        row.formatted("jobs", 1, "title", "Cook") + row.formatted("jobs", 2, "title", "Vet");
    assertThat(read(export.formatted(jobs)).rows())
        .hasSize(2)
        .allMatch(each -> each.contains("title"));

    String both = export.formatted(jobs + row.formatted("accounts", 7, "login", "admin"));

    assertThat(writtenUnlessRefused("--rows", () -> read(both)))
        .as("the rows of other tables")
        .noneMatch(each -> each.contains("admin"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<response><error><code>403</code><title>Forbidden</title></error></response>",
        "<a><firm><title>A</title><post><id>1</id><title>x</title><pay>1</pay></post></firm>"
            + "<firm><title>B</title><post><id>2</id><title>y</title><pay>1</pay></post></firm></a>",
        "<root><item><id>1</id><title>Cook</title><city>Ely</city><skills>"
            + "<item><id>8</id><name>a</name><level>1</level></item>"
            + "<item><id>9</id><name>b</name><level>1</level></item></skills></item></root>",
        "<set><jobs><name>Cook</name></jobs><jobs><name>Vet</name></jobs>"
            + "<users><title>Dr</title></users><users><title>Ms</title></users></set>",
        "<mysqldump><database name='b'><table_data name='jobs'/><table_data name='users'>"
            + "<row><field name='login'>ann</field></row></table_data></database></mysqldump>"
      })
  void aFileThatMayHaveOtherListingsOrNoneNeedsRows(String file) {
    assertThatThrownBy(() -> read(file)).hasMessageContaining("--rows");
  }

  @Test
  void aListInAJobOfRssIsNotItsItems() throws IOException {
    String perks = "<perks><item><n>1</n></item><item><n>2</n></item></perks>";

    assertThat(
            read("<rss><channel><job><title>Cook</title>" + perks + "</job></channel></rss>")
                .rows())
        .containsExactly("1: {'title':'Cook','perks':{'item':[{'n':1},{'n':2}]}}");
  }

  @Test
  void aRowWithATitleMayListItsContacts() throws IOException {
    String contact = "<contact><title>Dr</title><name>Lee</name></contact>";
    String item = "<item><id>1</id><title>Cook</title>" + contact + contact + "</item>";

    assertThat(read("<items>" + item + item + "</items>").rows()).hasSize(2);
  }

  @Test
  void aJobMayHoldItsPosition() throws IOException {
    String job = "<job><id>1</id><position><title>Cook</title></position></job>";

    assertThat(read("<jobs>" + job + "</jobs>").rows())
        .containsExactly("1: {'id':'1','position':{'title':'Cook'}}");
    assertThat(read("<jobs>" + job + job + "</jobs>").rows()).hasSize(2);
    assertThat(read("<jobs>" + job.replace("><id>1</id>", " id='1'>").repeat(2) + "</jobs>").rows())
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<stellen><stelle><id>1</id><ort>Bonn</ort>%s</stelle></stellen>",
        "<stellen><stelle><was>Koch</was><ort>Bonn</ort><plz>1</plz>%s</stelle></stellen>",
        "<stelle><id>1</id><ort>Bonn</ort>%s</stelle>"
      })
  void theOnlyListingsInnerListIsNotTakenForTheListings(String file) {
    for (String key : List.of("title", "rang")) {
      String contact =
          "<kontakt><%1$s>Dr</%1$s><name>Abel</name><tel>1</tel></kontakt>".formatted(key);

      assertThatThrownBy(() -> read(file.formatted(contact.repeat(2))))
          .hasMessageContaining("--rows");
    }
  }

  @Test
  void twoTablesThatShareAnElementAreRefused() {
    String job = "<object pk='1'><title>Cook</title><city>Ely</city></object>\n";
    String user = "<object pk='1'><login>ann</login><password>x</password></object>\n";

    assertThatThrownBy(() -> read("<objects>" + user.repeat(50) + job.repeat(50) + "</objects>"))
        .hasMessageContaining("lines 1 and 51");
  }

  @ParameterizedTest
  @ValueSource(strings = {"legal", "termsOfUse", "copyright_notice"})
  void aNoticeWithEveryKeyOfTheListingsIsKnownByTheNameOfItsOwn(String key) throws IOException {
    String notice = NOTICE.formatted(key);
    String rows = ROW.repeat(40);

    assertThat(read("<a>" + notice + rows + "</a>").rows().getFirst()).contains("--no-notices");
    assertThat(read("<a>" + rows + notice + "</a>").rows().getLast()).contains("--no-notices");
    assertThat(read("<a>" + rows + notice + rows + "</a>").rows())
        .as("a listing in mid-file may have such a key")
        .noneMatch(row -> row.contains("--no-notices"));
    assertThat(read("<a>" + notice + notice.replace("Terms<", "Vet<") + rows + "</a>").rows())
        .as("and so may two")
        .noneMatch(row -> row.contains("--no-notices"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"license", "licence", "terms", "notice", "disclaimer"})
  void aJobMayHaveTermsOfItsOwn(String key) throws IOException {
    assertThat(read("<a>" + NOTICE.formatted(key) + ROW.repeat(3) + "</a>").rows())
        .hasSize(4)
        .noneMatch(row -> row.contains("--no-notices"));
  }

  @Test
  @KnownBug(value = "notice-with-every-key-loads", failsAt = "the notice")
  void aNoticeWithEveryKeyOfTheListingsIsReported() throws IOException {
    List<String> rows = read("<a>" + NOTICE.formatted("text") + ROW.repeat(3) + "</a>").rows();
    assertThat(rows).hasSize(4);

    assertThat(rows.getFirst()).as("the notice").contains("--no-notices");
  }

  @Test
  void aNoticeAmongRowsIsReported() throws IOException {
    String row = "<row><id>1</id><title>Cook</title><city>Ely</city></row>";

    assertThat(
            read("<a><row><terms>Name us</terms><made>today</made></row>" + row.repeat(3) + "</a>")
                .rows())
        .filteredOn(each -> each.contains("--no-notices"))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<table><tbody><tr><td>Meals</td></tr></tbody></table>",
        "<section><h2>We offer</h2></section><section><p>Meals</p></section>"
      })
  void htmlInsideOtherTagsIsText(String html) throws IOException {
    assertThat(read("<job><title>Cook</title><about>" + html + "</about></job>").rows())
        .containsExactly("1: {'title':'Cook','about':'" + html + "'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tr", "br"})
  void aLanguageMayBeNamedLikeATag(String code) throws IOException {
    String job = "<job><about><en>Cook</en><%s>Asci</%1$s></about></job>".formatted(code);

    assertThat(read(job).types()).containsKeys("about.en", "about." + code);
  }

  @Test
  void anObjectMayHoldHtml() throws IOException {
    assertThat(read("<job><firm><title>A</title><summary><p>Old</p></summary></firm></job>").rows())
        .containsExactly("1: {'firm':{'title':'A','summary':'<p>Old</p>'}}");
  }

  @Test
  void cdataIsNotEscapedOnEitherSideOfATag() throws IOException {
    assertThat(read("<job><about>&lt;<![CDATA[<b>]]><br/><![CDATA[</b>]]></about></job>").rows())
        .containsExactly("1: {'about':'&lt;<b><br></b>'}");
  }

  @Test
  void aNewFieldOfBothTextAndObjectsNeedsAType() {
    assertThatThrownBy(
            () -> read("<a><job><pay>Good</pay></job>\n<job><pay><from>9</from></pay></job></a>"))
        .hasMessageContainingAll("line 1", "line 2", "--type pay=object");
  }

  @Test
  void aReferenceToAControlIsTheSignOfWindows() throws IOException {
    assertThat(read("<job><title>Chef&#146;s aide</title></job>").rows())
        .containsExactly("1: {'title':'Chef’s aide'}");
  }

  @Test
  void textInAnotherEncodingThanTheDeclaredIsRefused() {
    String feed = "<?xml version='1.0' encoding='%s'?><job><title>Köchin</title></job>\n";
    String latin = feed.formatted("ISO-8859-1");
    byte[] joined = (latin + feed.formatted("ISO-8859-2")).getBytes(ISO_8859_1);

    assertThatThrownBy(() -> read(latin)).hasMessageContaining("--encoding");
    assertThatThrownBy(() -> read("\ufeff" + latin)).hasMessageContaining("--encoding");
    assertThatThrownBy(() -> Sample.read(folder, joined, Sample.NO_CHOICES))
        .hasMessageContaining("--encoding");
  }

  private Sample read(String feed) throws IOException {
    return Sample.read(folder, feed);
  }
}
