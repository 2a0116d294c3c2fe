package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.Tokens;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobsAnalyzerTest {
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              """
              {"mappings": {"properties": {"t": {"type": "text", "analyzer": "jobs"}, "plain": {"type": "text"}}}}
              """
                  .getBytes(UTF_8)));

  private static String terms(String text) {
    List<String> terms = new ArrayList<>();
    Tokens.forEach(
        SCHEMA.analyzers().analyzer("jobs"), text, term -> terms.add(term.utf8ToString()));
    return String.join(" ", terms);
  }

  private static JsonNode hits(String listing, String type, String options, String text)
      throws IOException {
    String query = StrictJson.newObject().put("query", text).toString().replace("}", options + "}");
    String body =
        """
        {"query": {"%s": %s}, "highlight": {"fields": {"t": {}}}}"""
            .formatted(type, type.startsWith("match") ? "{\"t\":" + query + "}" : query);
    return new SmallCluster(SCHEMA, List.of(StrictJson.newObject().put("t", listing).toString()), 1)
        .search(body)
        .required("hits")
        .get("hits");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          C, C++ or C#                             | c c++ or c#
          C/C++17 and F#.                          | c c++ 17 and f#
          .NET, (.Net) ASP.NET C#.NET              | .net .net asp .net c# .net
          net pay at example.net ...net            | net pay at example net net
          <b>Nurses</b> at Café&nbsp;Zoë's         | nurse at cafe zoe
          Suite#4                                  | suite 4
          Ｃ＋＋ C♯ ．ＮＥＴ Ｊａｖａ１１          | c++ c# .net java11
          infirmie\u0300re INFIRMIÈRE l’infirmière | infirmiere infirmiere infirmiere
          nur&shy;se nur\u2060se nur<wbr>se \ufeffnur<mark>se</mark> | nurse nurse nurse nurse
          Java™ Java¹ oﬃce 𝐍𝐮𝐫𝐬𝐞                   | java java office nurse
          İstanbul Straße ΟΔΟΣ οδός Ёлка йод       | istanbul strasse οδοσ οδοσ елка йод
          مُحَاسِب محـــاسب ١٢ नौकरी                  | محاسب محاسب 12 नौकरी
          C&#43;&#43; C&plus;&plus; C&num; &Ccaron;ech R&D &nope; | c++ c++ c# cech r d nope
          nurse&#146;s nurse&apos;s nurseʼs O'Brien | nurse nurse nurse o'brien
          &lt;p&gt;Night&amp;nbsp;nurse&lt;/p&gt;  | night nurse
          List&lt;String&gt; <5 years, pay >30k    | list string 5 year pay 30k
          <li>Java</li><li>SQL</li>a<br/>b<style>p{}</style><!-- c --> | java sql a b
          調理師 Java開発                          | 調 調理 理 理師 師 java 開 開発 発
          ｶﾞｲﾄﾞ カ\u3099イ                          | ガ ガイ イ イド ド ガ ガイ イ
          """)
  void givesOneTermToEachSpellingOfAWord(String text, String expected) {
    assertThat(terms(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          大阪で調理師を募集                     | 調理師       | 大阪で<em>調理師</em>を募集
          大阪で調理師を募集                     | 阪           | 大<em>阪</em>で調理師を募集
          大阪でJavaエンジニアを募集             | 大阪でjava   | <em>大阪で</em><em>Java</em>エンジニアを募集
          서울에서 간호사를 모집합니다           | 간호사       | 서울에서 <em>간호사</em>를 모집합니다
          รับสมัครพยาบาลด่วน                        | พยาบาล       | รับสมัคร<em>พยาบาล</em>ด่วน
          <p>A &Ccaron;ech nur<wbr>se now</p>    | čech nurse   | <p>A <em>&Ccaron;ech</em> <em>nur<wbr>se</em> now</p>
          &lt;p&gt;A&amp;nbsp;nurse now&lt;/p&gt; | nurse       | &lt;p&gt;A&amp;nbsp;<em>nurse</em> now&lt;/p&gt;
          """)
  void findsAndMarksAWordWhereItStands(String listing, String text, String marked)
      throws IOException {
    for (String type : List.of("match", "match_phrase")) {
      assertThat(hits(listing, type, "", text).at("/0/highlight/t/0").asText()).isEqualTo(marked);
    }
  }

  @Test
  void aSharedCharacterIsNoMatch() throws IOException {
    assertThat(hits("東京で看護師を募集", "match", "", "調理師")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "C++",
        "c++ +developer",
        "\"C++ developer\"",
        "(C++|java)",
        "C++*",
        "C/C++ +senior +c++"
      })
  void thePlusesOfANameAreNoOperators(String text) throws IOException {
    String type = "simple_query_string";
    assertThat(hits("Senior C++ developer", type, "", text)).hasSize(1);
    assertThat(hits("Senior C developer", type, ",\"default_operator\":\"and\"", text)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u200b", "\u200b\u200b", "&#8203;", "&#x200B;", "&ZeroWidthSpace;"})
  void aZeroWidthSpacePartsWordsButNotARunWithoutSpaces(String space) {
    assertThat(terms("Nurse" + space + "Practitioner" + space)).isEqualTo("nurse practitioner");
    assertThat(terms("Senior" + space + "C++" + space + ".NET")).isEqualTo("senior c++ .net");
    assertThat(terms("看護" + space + "師" + space + "RN")).isEqualTo(terms("看護師 RN"));
  }

  @Test
  void anyTextCanBeIndexed() {
    var random = new Random(19);
    String[] parts =
        "a C + # . net ' 調 ｶ ﾞ \u0301 \u200b \ud835 \udc0d < > </p> <wbr> &lt; &amp; &plus; ; & ـ ﷺ"
            .split(" ", -1);
    for (int round = 0; round < 20_000; round++) {
      String text =
          random
              .ints(random.nextInt(12), 0, parts.length)
              .mapToObj(i -> parts[i])
              .collect(Collectors.joining());
      String terms = terms(text);
      assertThat(terms).as(text).doesNotContain("  ").doesNotStartWith(" ").doesNotEndWith(" ");
    }
  }
}
