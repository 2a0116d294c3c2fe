package io.evenkeel.tools.load;

import static io.evenkeel.tools.load.Readings.writtenUnlessRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A workbook loads as a spreadsheet program shows it, by what the file says of each cell. */
class WorkbookCellsTest extends WorkbookFixture {
  @Test
  @KnownBug(value = "night-shift-ends-in-1900", failsAt = "the end of the night shift")
  void aTimePastMidnightIsATimeOfDay() throws IOException {
    styles("<numFmt numFmtId='164' formatCode='hh:mm'/>", 0, 164);
    sheet(
        "Jobs",
        row(text("Title"), text("Ends"))
            + row(text("Baker"), styled(1, "0.5"))
            + row(text("Guard"), styled(1, "1.125")));

    assertThat(read().rows()).hasSize(2).startsWith("2: {'title':'Baker','ends':'12:00'}");
    assertThat(read().rows().getLast())
        .as("the end of the night shift")
        .isEqualTo("3: {'title':'Guard','ends':'03:00'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0####                       | 4109      | 04109
          0#" "##" "##" "##" "##      | 144556677 | 01 44 55 66 77
          [<=99999]00000;00000\\-0000 | 70305678  | 07030-5678
          "2030/"000                  | 8         | 2030/008
          """)
  @KnownBug(value = "workbook-codes-lose-their-zeros", failsAt = "the code")
  void aCodeIsWhatItsCellShows(String format, String stored, String shown) throws IOException {
    styles(
        "<numFmt numFmtId='164' formatCode='%s'/>".formatted(format.replace("<", "&lt;")), 0, 164);
    sheet("Jobs", row(text("Title"), text("Code")) + row(text("Cook"), styled(1, stored)));

    assertThat(read().rows()).singleElement().asString().startsWith("2: {'title':'Cook','code':");
    assertThat(read().rows().getFirst()).as("the code").endsWith("'" + shown + "'}");
  }

  @Test
  @KnownBug(value = "workbook-errors-go-by-spelling", failsAt = "the type of pay")
  void anyErrorAmongNumbersIsNoValue() throws IOException {
    String start = HEADINGS + COOK + row(text("Vet"), number("140"));
    sheet("Jobs", start + row(text("Nurse"), "<c t='e'><v>#N/A</v></c>"));
    String numeric = read().types().get("pay");
    assertThat(numeric).isIn("long", "integer", "double");

    sheet("Jobs", start + row(text("Nurse"), "<c t='e'><v>#NULL!</v></c>"));

    assertThat(read().types().get("pay")).as("the type of pay").isEqualTo(numeric);
  }

  @Test
  @KnownBug(value = "uncalculated-formulas-load-as-zero", failsAt = "the rows with a stand-in")
  void aFormulaThatWasNeverCalculatedIsNotZero() throws IOException {
    sheet("Jobs", HEADINGS + COOK + row(text("Chef"), "<c><f>B2*2</f><v>0</v></c>"));
    assertThat(read().rows()).hasSize(2);

    tabs += "<calcPr fullCalcOnLoad='1'/>";

    assertThat(writtenUnlessRefused("formula", this::read))
        .as("the rows with a stand-in")
        .noneMatch(row -> row.contains("'pay':0"));
  }

  @Test
  @KnownBug(value = "totals-row-loads-as-a-listing", failsAt = "the listings")
  void aTablesRowOfTotalsIsNoListingInAnyLanguage() throws IOException {
    String sum = "<c><f>SUBTOTAL(109,B2:B3)</f><v>42</v></c>";
    sheet("Jobs", HEADINGS + COOK + row(text("Vet"), number("30")) + row(text("Ergebnis"), sum));
    parts.put("xl/_rels/Jobs.xml.rels", "<all>" + link("table", "table", "table.xml") + "</all>");
    parts.put("xl/table.xml", "<table ref='A1:B4' totalsRowCount='1'/>");
    parts.compute(
        "xl/Jobs.xml",
        (_, xml) ->
            xml.replace(
                "</worksheet>",
                "<tableParts><tablePart xmlns:r='urn:r' r:id='table'/></tableParts></worksheet>"));

    assertThat(read().rows())
        .startsWith("2: {'title':'Cook','pay':12}", "3: {'title':'Vet','pay':30}");
    assertThat(read().rows()).as("the listings").noneMatch(row -> row.startsWith("4: {"));
  }
}
