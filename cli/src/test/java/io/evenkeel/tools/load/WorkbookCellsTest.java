package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A workbook loads as a spreadsheet program shows it, by what the file says of each cell. */
class WorkbookCellsTest extends WorkbookFixture {
  @Test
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
          [<=99999]00000;00000\\-0000 | 7030      | 07030
          \\0#########                | 71234567  | 071234567
          000"/2030"                  | 8         | 008/2030
          "A;"000                     | 8         | A;008
          """)
  void aCodeIsWhatItsCellShows(String format, String stored, String shown) throws IOException {
    styles(
        "<numFmt numFmtId='164' formatCode='%s'/>".formatted(format.replace("<", "&lt;")), 0, 164);
    sheet("Jobs", row(text("Title"), text("Code")) + row(text("Cook"), styled(1, stored)));

    assertThat(read().rows()).singleElement().asString().startsWith("2: {'title':'Cook','code':");
    assertThat(read().rows().getFirst()).as("the code").endsWith("'" + shown + "'}");
  }

  @Test
  void anyErrorAmongNumbersIsNoValue() throws IOException {
    String start = HEADINGS + COOK + row(text("Vet"), number("140"));
    sheet("Jobs", start + row(text("Nurse"), "<c t='e'><v>#N/A</v></c>"));
    String numeric = read().types().get("pay");
    assertThat(numeric).isIn("long", "integer", "double");

    sheet("Jobs", start + row(text("Nurse"), "<c t='e'><v>#NULL!</v></c>"));

    assertThat(read().types().get("pay")).as("the type of pay").isEqualTo(numeric);
  }

  @Test
  void aFormulaThatWasNeverCalculatedIsNotZero() throws IOException {
    sheet("Jobs", HEADINGS + COOK + row(text("Chef"), "<c><f>B2*2</f><v>0</v></c>"));
    assertThat(read().rows()).hasSize(2);

    tabs += "<calcPr fullCalcOnLoad='1'/>";

    assertRefused(zip(), "formula on line 3, column 2");
  }

  @Test
  void aZeroAmongOtherResultsIsOne() throws IOException {
    String formulas = row(text("Chef"), "<c><f>1-1</f><v>0</v></c>");
    sheet("Jobs", HEADINGS + formulas + row(text("Vet"), "<c><f>1+1</f><v>2</v></c>"));
    tabs += "<calcPr fullCalcOnLoad='1'/>";

    assertThat(read().rows()).hasSize(2).startsWith("2: {'title':'Chef','pay':0}");
  }

  @Test
  void aFormulaOfTextNeedsAResultThoughThatMayBeEmpty() throws IOException {
    sheet("Jobs", HEADINGS + COOK + row(text("Vet"), "<c t='str'><f>C1</f><v/></c>"));
    assertThat(read().rows()).endsWith("3: {'title':'Vet'}");

    sheet("Jobs", HEADINGS + COOK + row(text("Vet"), "<c t='str'><f>C1</f></c>"));
    assertRefused(zip(), "formula on line 3");
  }

  @Test
  void aTablesRowOfTotalsIsNoListingInAnyLanguage() throws IOException {
    String sum = "<c><f>SUBTOTAL(109,Jobs[Pay])</f><v>42</v></c>";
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

  @ParameterizedTest
  @ValueSource(
      strings = {"SUM($B$2:B3)", "SUBTOTAL(109,B2:B3)", "SUBTOTAL(9, B2:B3)", "AVERAGE(B2:B3)"})
  void aSumOfItsOwnColumnMakesARowOfTotals(String formula) throws IOException {
    sheet(
        "Jobs",
        HEADINGS
            + COOK
            + row(text("Vet"), "<c><f>SUM(C1:C2)</f><v>30</v></c>")
            + row(text("Yhteensä"), "<c><f>" + formula + "</f><v>42</v></c>"));

    assertThat(read().rows()).hasSize(3).contains("3: {'title':'Vet','pay':30}");
    assertThat(read().rows().getLast()).contains("row of totals");
  }

  @Test
  void aBannerIsNoListing() throws IOException {
    String cook = row(text("Cook"), number("12"), text("York"));
    sheet("Jobs", row(text("Title"), text("Pay"), text("City")) + row(text("North")) + cook + cook);

    assertThat(read().rows().getFirst()).startsWith("2: it looks like a banner");
  }

  @Test
  void hiddenRowsAreAskedAbout() throws IOException {
    sheet("Jobs", HEADINGS + COOK.replace("<row>", "<row hidden='1'>") + COOK);
    assertRefused(zip(), "Line 2", "--hidden-rows", "--no-hidden-rows");

    hiddenRows = true;
    assertThat(read().rows()).hasSize(2);
    hiddenRows = false;
    assertThat(read().rows()).containsExactly("3: {'title':'Cook','pay':12}");
  }

  @Test
  void aCellsTypeSaysWhetherALastZeroMatters() throws IOException {
    styles("", 0, 2);
    sheet(
        "Jobs",
        row(text("Title"), text("Unit"), text("Factor"))
            + row(text("Cook"), text("5.10"), styled(1, "5.1"))
            + row(text("Vet"), text("5.11"), number("5.125")));

    assertThat(read().types()).containsEntry("unit", "keyword").containsEntry("factor", "double");
  }

  @Test
  void aCodeInAFieldOfNumbersIsItsNumber() throws IOException {
    styles("<numFmt numFmtId='164' formatCode='0#\\ ##\\ ##'/>", 0, 164);
    sheet("Jobs", HEADINGS + row(text("Cook"), styled(1, "12345")));
    var asNumber = new FieldPlan.Choices(Map.of("pay", "long"), null, null);

    assertThat(Sample.read(folder, zip(), asNumber).rows())
        .containsExactly("2: {'title':'Cook','pay':12345}");
  }
}
