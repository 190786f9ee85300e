//! Line plots over the last two minutes, as SVG.

use std::fmt::Write;

use maud::{Markup, html};

use crate::survey::WINDOW;

const WIDTH: f64 = 520.0;
const HEIGHT: f64 = 120.0;
/// As many as the stylesheet has. Further series are dashed, and then dotted.
const COLOUR_COUNT: usize = 6;

pub(crate) struct Series {
    pub(crate) name: String,
    /// Each point's age in seconds, oldest first, and its value. The line breaks where there is none.
    pub(crate) points: Vec<(f64, Option<f64>)>,
}

pub(crate) fn plot(title: &str, unit: &str, all: &[Series]) -> Markup {
    let values = all.iter().flat_map(|series| &series.points).filter_map(|(_, value)| *value);
    let top = round_up(values.fold(2.0, f64::max));
    html! {
        figure.card {
            figcaption { b { (title) } span.faint { (unit) } }
            svg viewBox={ "-42 -10 " (WIDTH + 50.0) " " (HEIGHT + 32.0) } role="img" aria-label=(title) {
                @for share in [0.0, 0.5, 1.0] {
                    @let y = HEIGHT * (1.0 - share);
                    line x1="0" x2=(WIDTH) y1=(y) y2=(y) {}
                    text x="-8" y=(y + 4.0) text-anchor="end" { (top * share) }
                }
                text y=(HEIGHT + 17.0) { (WINDOW.as_secs()) " s ago" }
                text x=(WIDTH) y=(HEIGHT + 17.0) text-anchor="end" { "now" }
                @for (index, series) in all.iter().enumerate() {
                    path class=(style(index)) d=(path(series, top)) {}
                }
            }
            .legend {
                @for (index, Series { name, points }) in all.iter().enumerate() {
                    span class=(style(index)) {
                        (name) " "
                        b { @match points.last() {
                            Some((_, Some(value))) => ((value * 10.0).round() / 10.0),
                            _ => "–",
                        } }
                    }
                }
            }
        }
    }
}

/// To 1, 2 or 5 times a power of ten.
fn round_up(value: f64) -> f64 {
    let power = 10f64.powf(value.log10().floor());
    [1.0, 2.0, 5.0]
        .map(|step| step * power)
        .into_iter()
        .find(|top| *top >= value)
        .unwrap_or(10.0 * power)
}

fn style(index: usize) -> String {
    format!("hue{} stroke{}", index % COLOUR_COUNT, index / COLOUR_COUNT % 3)
}

fn path(series: &Series, top: f64) -> String {
    let (mut path, mut is_drawing) = (String::new(), false);
    for (age_s, value) in &series.points {
        if let Some(value) = value {
            let x = WIDTH * (1.0 - age_s / WINDOW.as_secs_f64()).max(0.0);
            let y = HEIGHT * (1.0 - value / top);
            // The step of no length makes a lone point show.
            let _ = write!(path, "{}{x:.1} {y:.1}h0", if is_drawing { 'L' } else { 'M' });
        }
        is_drawing = value.is_some();
    }
    path
}
