package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.CommandException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class XmlFeedTest {
  private static final String CAFE = "<jobs><job><title>Café</title></job></jobs>";

  @TempDir Path folder;

  @Test
  void aJobFeedFollowsTheRulesOfATable() throws IOException {
    var sample =
        Sample.read(
            folder,
            """
            <?xml version="1.0" encoding="UTF-8"?>
            <source><publisher>Board</publisher>
              <job><title><![CDATA[ Night <b>nurse</b> ]]></title><office>007</office><grade>5.10</grade>
                <date>Fri, 10 Dec 2021 22:49:39 GMT</date><pay>31.50</pay><city/></job>
              <job><title>Chef &amp; baker&nbsp;&#233;</title><office>12</office><grade>5.1</grade></job>
            </source>
            """);

    assertThat(sample.rows())
        .containsExactly(
            "3: {'title':'Night <b>nurse</b>','office':'007','grade':'5.10','date':'2021-12-10T22:49:39Z','pay':31.50}",
            "5: {'title':'Chef & baker\u00a0é','office':'12','grade':'5.1'}");
    assertThat(sample.types()).containsEntry("grade", "keyword").containsEntry("date", "date");
    assertRefused(jobs("<posted>01/02/2024</posted>"), "--date-order");
  }

  @Test
  void anElementWithAnAttributeInOnlySomeListingsIsOneField() throws IOException {
    var sample = Sample.read(folder, jobs("<pay currency='EUR'>10</pay>", "<pay>12</pay>"));

    assertThat(sample.rows())
        .containsExactly("1: {'pay':10,'pay_currency':'EUR'}", "1: {'pay':12}");
  }

  @Test
  void repeatedElementsAreListsAndNestedOnesObjects() throws IOException {
    assertThat(
            rows(
                jobs(
                    "<tag>a</tag><site><city>York</city></site><tag kind='x'>b</tag>"
                        + "<at lat='53.9' lon='-1.1'/>")))
        .containsExactly(
            "1: {'tag':['a','b'],'tag_kind':[null,'x'],'site':{'city':'York'},'at':{'lat':53.9,'lon':-1.1}}");
  }

  @Test
  void tagsInTextStayMarkup() throws IOException {
    assertThat(
            rows(jobs("<about>R&amp;D <b>now</b><br/>1 &lt; 2</about>", "<about>R&amp;D</about>")))
        .containsExactly("1: {'about':'R&amp;D <b>now</b><br>1 &lt; 2'}", "1: {'about':'R&D'}");
  }

  @Test
  void anElementOfAnotherNamespaceKeepsItsPrefix() throws IOException {
    assertThat(
            rows(
                """
                <rss xmlns:m="urn:m"><channel><title>Feed</title><image><title>Logo</title></image>
                <item><m:title>Photo</m:title><title>Cook</title><m:city>York</m:city></item>
                </channel></rss>"""))
        .containsExactly("2: {'m_title':'Photo','title':'Cook','m_city':'York'}");
  }

  @Test
  void anAtomFeedGivesItsEntries() throws IOException {
    String start = "<feed xmlns='http://www.w3.org/2005/Atom'><link title='a'/><link title='b'/>";

    assertThat(
            rows(start + "<entry><title type='text'>Cook</title><link href='x'/></entry></feed>"))
        .containsExactly("1: {'title':'Cook','title_type':'text','link':{'href':'x'}}");
    assertRefused(start + "</feed>", "no listings");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<job>%s</job>",
        "<jobListing><job>%s</job></jobListing>",
        "<source><title>Feed</title><job>%s</job></source>",
        "<a><meta><n>1</n></meta><b><Vacancy>%s</Vacancy></b></a>",
        "<rows><row>%s</row></rows>",
        "\ufeff\t <?xml version='1.0'?><!DOCTYPE jobs SYSTEM 'absent.dtd'><jobs><job>%s</job></jobs>"
      })
  void aFeedMayHaveOneListing(String frame) throws IOException {
    assertThat(rows(frame.formatted("<title>Cook</title><pay>1</pay>")))
        .containsExactly("1: {'title':'Cook','pay':1}");
  }

  @Test
  void whatRepeatsInsideTheOnlyJobIsNoListing() throws IOException {
    String parts = "<title>Cook</title><site><n>1</n></site><site><n>2</n></site>";

    assertThat(rows(jobs(parts))).containsExactly("1: {'title':'Cook','site':[{'n':1},{'n':2}]}");
    assertThat(rows(jobs("<pay>1</pay><item n='1'/><item n='2'/>")))
        .containsExactly("1: {'pay':1,'item':[null,null],'item_n':[1,2]}");
    assertRefused("<a><stelle>" + parts + "</stelle></a>", "'a.stelle'", "--rows");
  }

  @Test
  void groupsOfJobsHaveTwoReadings() throws IOException {
    String firm =
        "<firm><name>A</name><job><title>x</title></job><job><title>y</title></job></firm>";
    String feed = "<all>" + firm + firm + "</all>";

    assertRefused(feed, "the 2 of 'all.firm'", "the 4 of 'all.firm.job'", "--rows");
    assertRefused(feed.replace("<job><title>y</title></job>", ""), "the 2 of 'all.firm.job'");
    assertThat(read(feed.getBytes(UTF_8), null, "job"))
        .contains(new FileRow.Note("Note: what lies outside them is not loaded: 'all.firm.name'."))
        .filteredOn(FileRow.Listing.class::isInstance)
        .hasSize(4);
  }

  @Test
  void aSecondKindOfListingIsNotDropped() {
    assertRefused(
        "<a><top><ref>1</ref></top><top><ref>2</ref></top><job><ref>3</ref></job></a>",
        "a.top",
        "a.job");
  }

  @Test
  void fieldsMayBeNamedByAnAttribute() throws IOException {
    assertThat(
            rows("<t><row><field name='title'>Cook</field><field name='pay'>1</field></row></t>"))
        .containsExactly("1: {'title':'Cook','pay':1}");
  }

  @Test
  void joinedFeedsAreAllRead() throws IOException {
    String feed = "<?xml version='1.0'?>" + CAFE + "\n";

    assertThat(rows(feed + feed)).containsExactly("1: {'title':'Café'}", "2: {'title':'Café'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16", "ISO-8859-1", "windows-1252"})
  void theDeclaredEncodingIsUsedThroughGzip(String name) throws IOException {
    String feed = "<?xml version='1.0' encoding='%s'?>%s".formatted(name, CAFE);

    assertThat(
            Sample.read(folder, gzip(feed.getBytes(Charset.forName(name))), Sample.NO_CHOICES)
                .rows())
        .containsExactly("1: {'title':'Café'}");
  }

  @Test
  void aWrongEncodingIsNamedAndCanBeOverridden() throws IOException {
    var windows = Charset.forName("windows-1252");
    byte[] feed = ("<?xml version='1.0' encoding='UTF-8'?>" + CAFE).getBytes(windows);

    assertThatThrownBy(() -> read(feed, null)).hasMessageContaining("--encoding");
    assertThat(read(feed, windows).getLast().toString()).contains("Café");
  }

  @Test
  void noEntityIsFetchedOrExpanded() throws IOException {
    Path other = Files.writeString(folder.resolve("other"), "<!ENTITY e 'private'>");
    String feed = jobs("<title>&e;</title>");

    assertRefused(
        "<!DOCTYPE jobs [<!ENTITY e SYSTEM '" + other.toUri() + "'>]>" + feed, "entities");
    assertRefused("<!DOCTYPE jobs [<!ENTITY a 'a'><!ENTITY e '&a;&a;'>]>" + feed, "entities");
    assertRefused("<!DOCTYPE jobs SYSTEM '" + other.toUri() + "'>" + feed, "Undeclared");
  }

  @Test
  void aBrokenFeedIsRefusedWithItsPlace() {
    assertRefused("\n\n" + jobs("<title>R & D</title>"), "line 3", "&amp;");
    assertRefused(CAFE.replace("</jobs>", ""), "cut short");
    assertRefused("<a>".repeat(10_000), "Depth");
    assertRefused("<!DOCTYPE html><html><body><p>Not found<br></body></html>", "web page");
    assertRefused(jobs("<!--" + "x".repeat(17 << 20) + "-->"), "16 MiB");
  }

  @Test
  void aGzipBombIsRefused() throws IOException {
    byte[] bomb = gzip(jobs("<x/>".repeat(20 << 20)).getBytes(UTF_8));

    assertThatThrownBy(() -> read(bomb, null)).hasMessageContaining("zip bomb");
  }

  @Test
  void strayTextRenamesNoFieldOfAListing() throws IOException {
    assertThat(rows("<jobs><job kind='a'>new<title>Cook</title></job></jobs>"))
        .containsExactly("1: {'kind':'a','title':'Cook','text':'new'}");
  }

  @Test
  void aListingThatIsTooLargeSpoilsOnlyItself() throws IOException {
    assertThat(rows(jobs("<tag>x</tag>".repeat(500_000), "<tag>y</tag>")))
        .containsExactly("1: it is larger than a listing may be", "1: {'tag':'y'}");
  }

  static byte[] gzip(byte[] bytes) throws IOException {
    var zipped = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(zipped)) {
      out.write(bytes);
    }
    return zipped.toByteArray();
  }

  private static String jobs(String... listings) {
    return "<jobs><job>" + String.join("</job><job>", listings) + "</job></jobs>";
  }

  private List<String> rows(String feed) throws IOException {
    return Sample.read(folder, feed).rows();
  }

  private List<FileRow> read(byte[] feed, Charset encoding, String... paths) throws IOException {
    var shape =
        new Shape(
            null,
            null,
            0,
            List.of(),
            false,
            null,
            null,
            List.of(paths),
            null,
            false,
            null,
            Map.of());
    var rows = new ArrayList<FileRow>();
    new ListingFile(Files.write(folder.resolve("feed"), feed), encoding, shape).read("", rows::add);
    return rows;
  }

  private void assertRefused(String feed, String... words) {
    assertThatThrownBy(() -> rows(feed))
        .isInstanceOf(CommandException.class)
        .hasMessageContainingAll(words);
  }
}
