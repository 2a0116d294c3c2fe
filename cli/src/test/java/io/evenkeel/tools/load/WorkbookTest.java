package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkbookTest extends WorkbookFixture {
  @Test
  void aSheetGivesWhatItsCsvWould() throws IOException {
    parts.put(
        "xl/strings.xml",
        "<sst><si><r><t>Night </t></r><r><rPr/><t>nurse_x000D_\nII</t></r><rPh><t>x</t></rPh></si></sst>");
    styles("<numFmt numFmtId='164' formatCode='00000'/>", 0, 164, 2, 14);
    sheet(
        "Jobs",
        row(text("Title"), text("Zip"), text("Grade"), text("Posted"), text("Remote"), text("Pay"))
            + row(
                "<c t='s'><v>0</v></c>",
                styled(1, "1067"),
                styled(2, "5.0999999999999996"),
                styled(3, "45322"),
                "<c t='b'><v>1</v></c>",
                "<c><f>1+1</f><v>2</v></c>")
            + row(text("Cook"), "<c r='C3'><v>5.9</v></c>", "<c r='F3' t='e'><v>#N/A</v></c>"));
    Sample csv =
        Sample.read(
            folder,
            "Title,Zip,Grade,Posted,Remote,Pay\n\"Night nurse\r\nII\",01067,5.10,2024-01-31,true,2\nCook,,5.9,,,#N/A\n");

    assertThat(read().types()).isEqualTo(csv.types()).containsEntry("grade", "keyword");
    assertThat(read().rows())
        .containsExactly(csv.rows().getFirst(), "3: {'title':'Cook','grade':'5.9'}");
    assertThat(Sample.read(folder, XmlFeedTest.gzip(zip()), Sample.NO_CHOICES)).isEqualTo(read());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          General                 | 0.30000000000000004 | 0.3
          General                 | 1E+5                | 100000
          General                 | 9007199254740993    | 9007199254740993
          000                     | 7                   | 007
          000                     | 12345               | 12345
          00000\\-0000            | 10671234            | 01067-1234
          "JR-"0000               | 42                  | JR-0042
          0.00                    | 12.345              | 12.345
          0" days"                | 5                   | 5
          [Red]#,##0.00\\ "USD"   | 1234.5              | 1234.5
          0%                      | 0.8                 | 0.8
          0.0 USD                 | 45322               | 45322
          mm:ss.0                 | 0.75                | 18:00
          0"/10"                  | 7                   | 7
          #\\ ##0\\ "kr"           | 45000               | 45000
          # ?/?                   | 3                   | 3
          hh:mm                   | 45322.75            | 2024-01-31T18:00:00
          0.00E+00                | 1200                | 1200
          [$-409]d\\-mmm\\-yy;@   | 45322               | 2024-01-31
          dd/mm/yyyy              | 45322.395833333336  | 2024-01-31T09:30:00
          yyyy-mm-dd              | 59                  | 1900-02-28
          h:mm AM/PM              | 0.75                | 18:00
          [h]:mm                  | 1.5625              | 37:30
          """)
  void aNumberIsSpelledByItsFormat(String format, String stored, String spelled) {
    assertThat(CellFormat.of(format).spell(stored, false).textValue()).isEqualTo(spelled);
  }

  @Test
  void daysMayCountFrom1904() throws IOException {
    styles("", 14);
    sheet("Jobs", row(text("Posted")) + row(number("43860")));
    tabs = "<workbookPr date1904='1'/>" + tabs;

    assertThat(read().rows()).containsExactly("2: {'posted':'2024-01-31'}");

    styles("", 0);
    assertThat(read().rows()).containsExactly("2: {'posted':'2024-01-31'}");
  }

  @Test
  void aNumberHasOneReadingAndSettlesNoText() throws IOException {
    sheet("Jobs", HEADINGS + row(text("Cook"), number("1.234")) + row(text("Vet"), text("2,5")));
    assertThat(read().rows())
        .containsExactly("2: {'title':'Cook','pay':1.234}", "3: {'title':'Vet','pay':2.5}");

    sheet("Jobs", HEADINGS + row(text("Cook"), number("1.5")) + row(text("Vet"), text("1,234")));
    assertRefused(zip(), "--decimal-mark");
  }

  @Test
  void aTitleIsSkippedByItsRowsNumber() throws IOException {
    sheet(
        "Jobs",
        "<row r='2'><c r='A2' t='str'><v>Report of 2024</v></c></row>"
            + "<row r='4'><c/>"
            + text("Title")
            + text("Pay")
            + "</row>"
            + row("<c s='0'/>", text("Cook"), number("12")));

    assertRefused(zip(), "--skip-lines 2");
    assertThat(read(2, null).rows()).containsExactly("5: {'title':'Cook','pay':12}");
  }

  @Test
  void aCellThatIsMergedDownBelongsToEachRow() throws IOException {
    sheet("Jobs", HEADINGS + COOK + row(text("Vet")) + row(text("Nurse")), "B2:B3");
    assertThat(read().rows()).endsWith("3: {'title':'Vet','pay':12}", "4: {'title':'Nurse'}");

    sheet("Jobs", HEADINGS + row("<c/>", text("Least")) + COOK, "A1:A2");
    assertRefused(zip(), "merged over lines 1 to 2");
  }

  @Test
  void ofSeveralSheetsTheUserChooses() throws IOException {
    sheet("Empty", "");
    sheet("Notes", row(text("Read me")) + row(text("Pay is by the hour")));
    sheet("Lists", HEADINGS + row(text("Hidden"), number("1")));
    tabs = tabs.replace("name='Lists'", "name='Lists' state='hidden'");
    sheet("Jobs", HEADINGS + COOK);
    assertThat(read().rows()).containsExactly("2: {'title':'Cook','pay':12}");

    sheet("More", HEADINGS + row(text("Vet"), number("3")));
    assertRefused(zip(), "'Jobs', 'More'", "--sheet");
    assertThat(read(0, "more").rows()).containsExactly("2: {'title':'Vet','pay':3}");
    assertThatThrownBy(() -> read(0, "Less")).hasMessageContaining("no sheet 'Less'");
  }

  @Test
  void aFormulaWithoutAResultIsNotTakenForAnEmptyCell() throws IOException {
    sheet("Jobs", HEADINGS + row(text("Cook"), "<c><f>1+1</f><v/></c>"));

    assertRefused(zip(), "formula on line 2");
  }

  @Test
  void damageIsFoundEvenWhereTheXmlIsStillSound() throws IOException {
    level = Deflater.NO_COMPRESSION;
    sheet("Jobs", HEADINGS + COOK);
    byte[] whole = zip();

    assertRefused(
        new String(whole, ISO_8859_1).replace("Cook", "Book").getBytes(ISO_8859_1), "damaged");
    assertRefused(Arrays.copyOf(whole, whole.length / 2), "incomplete");
    sheet("Jobs", HEADINGS + row("<c t='s'><v>7</v></c>"));
    assertRefused(zip(), "damaged");
  }

  @Test
  void bombsAreRefused() throws IOException {
    sheet("Jobs", HEADINGS + COOK);
    parts.put("xl/strings.xml", "<sst>" + "<si/>".repeat(8 << 20) + "</sst>");
    assertRefused(zip(), "zip bomb");

    parts.put("xl/strings.xml", "<!DOCTYPE sst [<!ENTITY a 'a'>]><sst/>");
    assertRefused(zip(), "entities");
  }
}
