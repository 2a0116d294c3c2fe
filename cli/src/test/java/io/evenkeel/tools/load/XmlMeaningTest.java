package io.evenkeel.tools.load;

import static io.evenkeel.tools.load.Readings.writtenUnlessRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An XML feed loads as its publisher meant it, or {@code load} asks. */
class XmlMeaningTest {
  @TempDir Path folder;

  @Test
  @KnownBug(value = "feed-text-is-garbled-silently", failsAt = "the text")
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
  @KnownBug(value = "grouped-feed-loads-its-groups", failsAt = "the groups taken for listings")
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
  @KnownBug(value = "html-in-a-feed-is-misread", failsAt = "the description")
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
  @KnownBug(value = "one-job-turns-objects-into-markup", failsAt = "the other jobs")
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
  @KnownBug(value = "prefixed-fields-swap-names", failsAt = "the unchanged item")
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
  @KnownBug(value = "xml-dump-loads-other-tables", failsAt = "the rows of other tables")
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

  private Sample read(String feed) throws IOException {
    return Sample.read(folder, feed);
  }
}
