// The ways in which Word writes the count of a list.

import { isSpelt, letters, roman } from "../format/numbering";

const ENDINGS: Record<string, string> = { one: "st", two: "nd", few: "rd", other: "th" };
const ORDINALS = new Intl.PluralRules("en", { type: "ordinal" });

const SMALL = (
  "one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen " +
  "sixteen seventeen eighteen nineteen"
).split(" ");
const TENS = "twenty thirty forty fifty sixty seventy eighty ninety".split(" ");
/** How the end of a number's name changes in its ordinal, where it does not just gain "th". */
const ORDINAL_ENDS = Object.entries({
  one: "first",
  two: "second",
  three: "third",
  ve: "fth",
  eight: "eighth",
  nine: "ninth",
  y: "ieth",
  "": "th",
});
const RUSSIAN = "абвгдежзиклмнопрстуфхцчшщыэюя";
const CHINESE = "一二三四五六七八九";

const from = (first: string, length: number) =>
  String.fromCharCode(...Array.from({ length }, (_, index) => first.charCodeAt(0) + index));

/** The formats that have one sign for each number. What Word does after the last is not known here. */
const SERIES = new Map(
  Object.entries({
    russianLower: RUSSIAN,
    russianUpper: RUSSIAN.toUpperCase(),
    hebrew1: "אבגדהוזחטי",
    hebrew2: "אבגדהוזחטיכלמנסעפצקרשת",
    arabicAlpha: "أبتثجحخدذرزسشصضطظعغفقكلمنهوي",
    arabicAbjad: "أبجدهوزحطيكلمنسعفصقرشتثخذضظغ",
    chicago: "*†‡§",
    decimalEnclosedCircle: from("①", 20),
    decimalEnclosedCircleChinese: from("①", 10),
    decimalEnclosedParen: from("⑴", 20),
    decimalEnclosedFullstop: from("⒈", 20),
    ideographEnclosedCircle: from("㈠", 10),
    ideographTraditional: "甲乙丙丁戊己庚辛壬癸",
    ideographZodiac: "子丑寅卯辰巳午未申酉戌亥",
    ideographLegalTraditional: "壹貳參肆伍陸柒捌玖",
    chineseLegalSimplified: "壹贰叁肆伍陆柒捌玖",
    aiueo: from("ｱ", 44),
    aiueoFullWidth:
      "アイウエオカキクケコサシスセソタチツテトナニヌネノハヒフヘホマミムメモヤユヨラリルレロワヲン",
    irohaFullWidth:
      "イロハニホヘトチリヌルヲワカヨタレソツネナラムウヰノオクヤマケフコエテアサキユメミシヱヒモセス",
    ganada: "가나다라마바사아자차카타파하",
    chosung: "ㄱㄴㄷㄹㅁㅂㅅㅇㅈㅊㅋㅌㅍㅎ",
    "α, β, γ, ...": "αβγδε",
    "Α, Β, Γ, ...": "ΑΒΓΔΕ",
  }),
);
/** The formats that count as ours does, in other digits. */
const DIGITS = new Map(
  Object.entries({
    decimalHalfWidth: from("0", 10),
    decimalFullWidth: from("０", 10),
    decimalFullWidth2: from("０", 10),
    hindiNumbers: from("०", 10),
    thaiNumbers: from("๐", 10),
    ideographDigital: `〇${CHINESE}`,
    koreanDigital: "영일이삼사오육칠팔구",
  }),
);

/** A number in one of Word's formats, unless that format is not known here in that language. */
export function numeral(number: number, format: string, language = "en"): string | undefined {
  if (!Number.isSafeInteger(number)) return;
  if (format === "none" || format === "bullet") return "";
  if (format === "decimal") return String(number);
  if (format === "numberInDash") return `- ${number} -`;
  if (format === "hex") return number.toString(16).toUpperCase();
  if (SERIES.has(format)) return SERIES.get(format)![number - 1];
  if (DIGITS.has(format)) return String(number).replace(/\d/g, (it) => DIGITS.get(format)![+it]);
  if (/^((chinese|japanese|taiwanese)Counting|(chinese|taiwanese)CountingThousand)$/.test(format))
    return inChinese(number);
  if (/^(ordinal|ordinalText|cardinalText)$/.test(format))
    return /^en\b/i.test(language) ? inEnglish(number, format) : undefined;
  // A format of the author's own is given by example, as "001, 002, 003, ...".
  const padded = format === "decimalZero" ? "01" : /^(0{1,8}1), /.exec(format)?.[1];
  if (padded) return String(number).padStart(padded.length, "0");
  const [, size, alphabet] = /^(lower|upper)(Letter|Roman)$/.exec(format) ?? [];
  if (!size || !isSpelt(number)) return;
  const spelt = alphabet === "Letter" ? letters(number) : roman(number);
  return size === "upper" ? spelt.toUpperCase() : spelt;
}

function inEnglish(number: number, format: string): string | undefined {
  if (format === "ordinal") return number + ENDINGS[ORDINALS.select(number)];
  if (number < 1 || number > 99) return;
  const tens = [TENS[Math.floor(number / 10) - 2], SMALL[(number % 10) - 1]];
  const name = SMALL[number - 1] ?? tens.filter((it) => it).join("-");
  const [end, changed] = ORDINAL_ENDS.find(([end]) => name.endsWith(end))!;
  const word = format === "ordinalText" ? name.slice(0, name.length - end.length) + changed : name;
  return word[0].toUpperCase() + word.slice(1);
}

function inChinese(number: number): string | undefined {
  if (number < 1 || number > 99) return;
  const tens = Math.floor(number / 10);
  return (
    (tens > 1 ? CHINESE[tens - 1] : "") + (tens ? "十" : "") + (CHINESE[(number % 10) - 1] ?? "")
  );
}
