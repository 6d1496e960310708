//! What a page paints: its glyphs in their order, and how much of it is pictures.

use hayro_interpret::{
    BlendMode, ClipPath, Device, DrawMode, DrawProps, Image, ImageDrawProps, SoftMask,
    font::{self, GlyphRun},
    hayro_cmap::{BfString, WritingMode},
    hayro_syntax::object::{self, Dict},
    kurbo::{BezPath, Point, Vec2},
};

use super::text_of;

/// A glyph's own units.
const UNITS_PER_EM: f64 = 1000.0;

/// What one glyph says, or several that the file explains together, and where it is.
pub struct Glyph {
    pub text: String,
    pub start: Point,
    pub end: Point,
    /// Along its line, and of length one.
    pub direction: Vec2,
    /// The size of its font.
    pub em: f64,
}

#[derive(Default)]
pub struct Painting {
    pub glyphs: Vec<Glyph>,
    pub pictured_area: f64,
    /// Whether it has words that paint nothing, as a scanner writes those that it has recognised.
    pub is_recognised: bool,
    /// For each marked stretch that is open: its first glyph, and what the file says that it reads.
    marked: Vec<(usize, Option<String>)>,
}

impl<'a> Device<'a> for Painting {
    fn draw_glyph_run(&mut self, run: &GlyphRun<'_, 'a>, props: DrawProps<'a>, mode: &DrawMode) {
        self.is_recognised |= matches!(mode, DrawMode::Invisible);
        for glyph in run.glyphs() {
            let transform = props.transform * glyph.transform();
            let width = match &**glyph {
                font::Glyph::Outline(it) => it.advance_width(),
                font::Glyph::Type3(it) => it.advance_width(),
            };
            let start = transform * Point::ZERO;
            let span = |x, y| transform * Point::new(x, y) - start;
            let (way, advance) = match run.writing_mode() {
                WritingMode::Vertical => (span(0.0, -1.0), UNITS_PER_EM),
                WritingMode::Horizontal => {
                    (span(1.0, 0.0), width.map_or(UNITS_PER_EM / 2.0, f64::from))
                }
            };
            let text = match glyph.as_unicode() {
                Some(BfString::Char(char)) => char.into(),
                Some(BfString::String(text)) => text,
                None => char::REPLACEMENT_CHARACTER.into(),
            };
            let (end, em) = (start + way * advance, span(0.0, UNITS_PER_EM).length());
            self.glyphs.push(Glyph { text, start, end, direction: way.normalize(), em });
        }
    }

    fn draw_image(&mut self, image: Image<'a, '_>, props: ImageDrawProps<'a>) {
        let pixels = f64::from(image.width()) * f64::from(image.height());
        self.pictured_area += props.transform.determinant().abs() * pixels;
    }

    fn begin_marked_content(&mut self, _: &[u8], properties: Option<&Dict<'_>>) {
        let actual = properties.and_then(|it| it.get::<object::String>("ActualText"));
        self.marked.push((self.glyphs.len(), actual.map(|it| text_of(it.as_bytes()))));
    }

    fn end_marked_content(&mut self) {
        let Some((first, Some(text))) = self.marked.pop() else { return };
        let mut explained = self.glyphs.drain(first.min(self.glyphs.len())..);
        let Some(mut whole) = explained.next() else { return };
        for Glyph { end, .. } in explained {
            if (end - whole.end).dot(whole.direction) > 0.0 {
                whole.end = end;
            }
        }
        self.glyphs.push(Glyph { text, ..whole });
    }

    fn draw_path(&mut self, _: &BezPath, _: DrawProps<'a>, _: &DrawMode) {}
    fn push_clip_path(&mut self, _: &ClipPath) {}
    fn pop_clip(&mut self) {}
    fn push_transparency_group(
        &mut self,
        _: f32,
        _: Option<SoftMask<'a>>,
        _: BlendMode,
        _: bool,
        _: bool,
    ) {
    }
    fn pop_transparency_group(&mut self) {}
}
