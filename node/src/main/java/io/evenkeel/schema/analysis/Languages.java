package io.evenkeel.schema.analysis;

import io.evenkeel.schema.json.Options;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.ar.ArabicStemFilter;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianStemFilter;
import org.apache.lucene.analysis.bn.BengaliAnalyzer;
import org.apache.lucene.analysis.bn.BengaliStemFilter;
import org.apache.lucene.analysis.br.BrazilianAnalyzer;
import org.apache.lucene.analysis.br.BrazilianStemFilter;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.cjk.CJKAnalyzer;
import org.apache.lucene.analysis.ckb.SoraniAnalyzer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.cz.CzechStemFilter;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.de.GermanLightStemFilter;
import org.apache.lucene.analysis.de.GermanMinimalStemFilter;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.el.GreekStemFilter;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.en.EnglishMinimalStemFilter;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.es.SpanishLightStemFilter;
import org.apache.lucene.analysis.et.EstonianAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fi.FinnishLightStemFilter;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.fr.FrenchLightStemFilter;
import org.apache.lucene.analysis.fr.FrenchMinimalStemFilter;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.gl.GalicianStemFilter;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hi.HindiStemFilter;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hu.HungarianLightStemFilter;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianStemFilter;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.it.ItalianLightStemFilter;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianStemFilter;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.no.NorwegianLightStemFilter;
import org.apache.lucene.analysis.no.NorwegianMinimalStemFilter;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseLightStemFilter;
import org.apache.lucene.analysis.pt.PortugueseMinimalStemFilter;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.ru.RussianLightStemFilter;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.sv.SwedishLightStemFilter;
import org.apache.lucene.analysis.th.ThaiAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;

/** Language analyzers, stop words and stemmers by name. */
final class Languages {
  private record Language(
      Supplier<CharArraySet> stopWords,
      BiFunction<CharArraySet, CharArraySet, Analyzer> analyzer) {}

  private static final Map<String, Language> LANGUAGES =
      Map.ofEntries(
          language("arabic", ArabicAnalyzer::getDefaultStopSet, ArabicAnalyzer::new),
          language("armenian", ArmenianAnalyzer::getDefaultStopSet, ArmenianAnalyzer::new),
          language("basque", BasqueAnalyzer::getDefaultStopSet, BasqueAnalyzer::new),
          language("bengali", BengaliAnalyzer::getDefaultStopSet, BengaliAnalyzer::new),
          language("brazilian", BrazilianAnalyzer::getDefaultStopSet, BrazilianAnalyzer::new),
          language("bulgarian", BulgarianAnalyzer::getDefaultStopSet, BulgarianAnalyzer::new),
          language("catalan", CatalanAnalyzer::getDefaultStopSet, CatalanAnalyzer::new),
          language("cjk", CJKAnalyzer::getDefaultStopSet, (stop, _) -> new CJKAnalyzer(stop)),
          language("czech", CzechAnalyzer::getDefaultStopSet, CzechAnalyzer::new),
          language("danish", DanishAnalyzer::getDefaultStopSet, DanishAnalyzer::new),
          language("dutch", DutchAnalyzer::getDefaultStopSet, DutchAnalyzer::new),
          language("english", EnglishAnalyzer::getDefaultStopSet, EnglishAnalyzer::new),
          language("estonian", EstonianAnalyzer::getDefaultStopSet, EstonianAnalyzer::new),
          language("finnish", FinnishAnalyzer::getDefaultStopSet, FinnishAnalyzer::new),
          language("french", FrenchAnalyzer::getDefaultStopSet, FrenchAnalyzer::new),
          language("galician", GalicianAnalyzer::getDefaultStopSet, GalicianAnalyzer::new),
          language("german", GermanAnalyzer::getDefaultStopSet, GermanAnalyzer::new),
          language("greek", GreekAnalyzer::getDefaultStopSet, (stop, _) -> new GreekAnalyzer(stop)),
          language("hindi", HindiAnalyzer::getDefaultStopSet, HindiAnalyzer::new),
          language("hungarian", HungarianAnalyzer::getDefaultStopSet, HungarianAnalyzer::new),
          language("indonesian", IndonesianAnalyzer::getDefaultStopSet, IndonesianAnalyzer::new),
          language("irish", IrishAnalyzer::getDefaultStopSet, IrishAnalyzer::new),
          language("italian", ItalianAnalyzer::getDefaultStopSet, ItalianAnalyzer::new),
          language("latvian", LatvianAnalyzer::getDefaultStopSet, LatvianAnalyzer::new),
          language("lithuanian", LithuanianAnalyzer::getDefaultStopSet, LithuanianAnalyzer::new),
          language("norwegian", NorwegianAnalyzer::getDefaultStopSet, NorwegianAnalyzer::new),
          language("portuguese", PortugueseAnalyzer::getDefaultStopSet, PortugueseAnalyzer::new),
          language("romanian", RomanianAnalyzer::getDefaultStopSet, RomanianAnalyzer::new),
          language("russian", RussianAnalyzer::getDefaultStopSet, RussianAnalyzer::new),
          language("sorani", SoraniAnalyzer::getDefaultStopSet, SoraniAnalyzer::new),
          language("spanish", SpanishAnalyzer::getDefaultStopSet, SpanishAnalyzer::new),
          language("swedish", SwedishAnalyzer::getDefaultStopSet, SwedishAnalyzer::new),
          language("thai", ThaiAnalyzer::getDefaultStopSet, (stop, _) -> new ThaiAnalyzer(stop)),
          language("turkish", TurkishAnalyzer::getDefaultStopSet, TurkishAnalyzer::new));

  /** These take no {@code stem_exclusion}. */
  private static final Set<String> WITHOUT_EXCLUSIONS = Set.of("cjk", "greek", "thai");

  private static final Pattern SNOWBALL =
      Pattern.compile(
          "arabic|armenian|basque|catalan|danish|dutch|english|estonian|finnish|french|german"
              + "|hungarian|irish|italian|lithuanian|norwegian|portuguese|romanian|russian|spanish"
              + "|swedish|turkish");

  private Languages() {}

  private static Map.Entry<String, Language> language(
      String name,
      Supplier<CharArraySet> stopWords,
      BiFunction<CharArraySet, CharArraySet, Analyzer> analyzer) {
    return Map.entry(name, new Language(stopWords, analyzer));
  }

  static Analyzer analyzer(String name, Options options) {
    Language language = LANGUAGES.get(name);
    if (language == null) {
      throw options.error("has not been configured, and [" + name + "] is not a built-in analyzer");
    }
    var unstemmed =
        new CharArraySet(
            WITHOUT_EXCLUSIONS.contains(name) ? List.of() : options.texts("stem_exclusion"), false);
    return language.analyzer().apply(stopWords(options, "_" + name + "_"), unstemmed);
  }

  /** Reads {@code stopwords}: words, and lists named like {@code _english_}. */
  static CharArraySet stopWords(Options options, String fallback) {
    var set = new CharArraySet(16, false);
    for (String word : options.has("stopwords") ? options.texts("stopwords") : List.of(fallback)) {
      if (!word.matches("_\\w+_")) {
        set.add(word);
      } else if (!word.equals("_none_")) {
        Language language = LANGUAGES.get(word.substring(1, word.length() - 1));
        if (language == null) {
          throw options.unsupported("stopwords", word);
        }
        CharArraySet named = language.stopWords().get();
        Budget.current().make(Analyzers.WORD_BYTES * named.size());
        set.addAll(named);
      }
    }
    return set;
  }

  static UnaryOperator<TokenStream> stemmer(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "english", "porter" -> PorterStemFilter::new;
      case "light_english", "kstem" -> KStemFilter::new;
      case "minimal_english" -> EnglishMinimalStemFilter::new;
      case "possessive_english" -> EnglishPossessiveFilter::new;
      case "porter2" -> snowball("english");
      case "light_french" -> FrenchLightStemFilter::new;
      case "minimal_french" -> FrenchMinimalStemFilter::new;
      case "light_german" -> GermanLightStemFilter::new;
      case "light_spanish" -> SpanishLightStemFilter::new;
      case "light_italian" -> ItalianLightStemFilter::new;
      case "light_portuguese" -> PortugueseLightStemFilter::new;
      case "arabic" -> ArabicStemFilter::new;
      case "bengali" -> BengaliStemFilter::new;
      case "brazilian" -> BrazilianStemFilter::new;
      case "bulgarian" -> BulgarianStemFilter::new;
      case "czech" -> CzechStemFilter::new;
      case "galician" -> GalicianStemFilter::new;
      case "greek" -> GreekStemFilter::new;
      case "hindi" -> HindiStemFilter::new;
      case "indonesian" -> IndonesianStemFilter::new;
      case "latvian" -> LatvianStemFilter::new;
      case "light_finnish" -> FinnishLightStemFilter::new;
      case "light_hungarian" -> HungarianLightStemFilter::new;
      case "light_norwegian" -> NorwegianLightStemFilter::new;
      case "light_russian" -> RussianLightStemFilter::new;
      case "light_swedish" -> SwedishLightStemFilter::new;
      case "minimal_german" -> GermanMinimalStemFilter::new;
      case "minimal_norwegian" -> NorwegianMinimalStemFilter::new;
      case "minimal_portuguese" -> PortugueseMinimalStemFilter::new;
      default -> snowball(name);
    };
  }

  static UnaryOperator<TokenStream> snowball(String name) {
    String language = name.toLowerCase(Locale.ROOT);
    if (!SNOWBALL.matcher(language).matches()) {
      throw new IllegalArgumentException("there is no stemmer [" + name + "]");
    }
    String stemmer = Character.toUpperCase(language.charAt(0)) + language.substring(1);
    return in -> new SnowballFilter(in, stemmer);
  }
}
